# `rotate-market-key` silently dropped the journal

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** After a rotation, an interrupted deposit was paid twice and a named `assign` created a second slot.

**Cause.** The link was skipped if a refused command had left an empty directory, or if the rotation did not name the old key file.

**Fix.** An empty directory is replaced. A rotated key without a journal is linked to the one that the user's state directory lists for an earlier key, and is otherwise refused. Failing the rotation instead would not cover a second operator, and would delay the replacement of a stolen key.
My first version also refused the successor of a key that had never signed anything, once a recovery had raised the sequence number. The rotation now creates that key's empty journal.

**Test.** `new_market_key_has_the_journal_of_the_old_one_or_is_refused`.

**Cost.** One symbolic link per key in the state directory. A new operator of a rotated key passes `--journal-directory` once.
