# A small file that was corrected after a wrong restore was ignored for minutes

**Found by** a model that wrote none of the product. A lost file came back with wrong bytes under a new name, and was corrected 100 s later. A challenge 5 s after that was slashed, while `scrub` found the file intact.

**Cause.** Each hash of the unchanged wrong file multiplied its delay by 4, up to 450 s, and the new version inherited that delay.

**Fix.** The delay of the next version grows only with the first hash of each version. A file that keeps changing backs off as before. My first version counted every failed read as a new version, and a second model that tested it got the same slash from a file with the wrong owner.

It also applied to large files, and `preallocated_download_is_hashed_a_few_times_and_leaves_one_tree` then failed once on a busy machine with a fifth hash. Those keep the old rule, because the search recognizes their correction by its fingerprint.

**Cost.** None measured.

**Test.** `repeated_hashes_of_a_wrong_file_do_not_delay_the_hash_of_its_correction`.
