# Intact files were slashed when their directory returned to a former name

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. A directory was renamed in a cycle of five names. At the third return, 4 of 4 slots were slashed.

**Cause.** The index keeps four paths per content, so the fifth name displaced the first. Renaming a directory changes no file's version, and the search made a file a candidate only once per version.

**Fix.** The search inserts the path whenever the content is missing and the path is no candidate. Only a first match postpones the file's hash. Otherwise five damaged copies with one fingerprint would displace each other for ever, and none would be hashed.

**Cost.** None measured.

**Test.** `file_is_found_without_a_hash_whenever_its_directory_returns_to_a_former_name` failed first, at the tenth rename.
