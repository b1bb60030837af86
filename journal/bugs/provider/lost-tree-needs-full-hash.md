# A proof waits for a full hash if its tree and its summary are lost (partly open)

**Found by** the project's own records.

**How it showed.** By reading: without both, or with a hung state disk and no room for the summary in memory, the file is read in full before its next proof. Receipts are dropped once 64 MiB wait for a hung disk.

**Cause.** An opening has hashes of all the rest of the file, so nothing shorter than a full read yields them. A bounded queue must drop something, or stop proving.

**First fix.** After a restart with lost state, a slot that was already proved, or only accepted, had no request, so its hash began with its next challenge, however long the daemon had been idle. Such slots are now prepared at the start, two at a time, so that a challenge does not queue behind them. That also loads their summaries into memory.

**Second fix: a copy on the file's disk.** After a proof, the daemon checks once per period that the file's slot directory has an intact copy of the summary, in `.proofledger/`.
A proof that gets no summary from memory or the state directory reads the copy. The search takes its fingerprints from the copies, so it also finds files without a catalog. A directory of
copies has the same timeouts and backoff as the state directory. Where the state directory is known to hang, the copy goes first.

**Third fix: receipts.** A failed write lost its batch at once, so a disk that was full for a second lost evidence. The batch now stays queued, and is written again each second. A full
queue refused the newest receipt, whatever it held. It now evicts receipts whose obligations are all confirmed, because only a missed obligation makes a receipt evidence.

**A regression**, which another model found: the search looked for each missing content in every slot directory. With 36 directories and 10,000 offers that took over a minute, and a renamed file missed its
challenge. The directories are now listed once per period and full scan, and an offer gets no lookup (`content_without_a_summary_costs_no_job_per_slot_directory`).

**Tests.** `lost_trees_are_rebuilt_after_a_restart_before_any_request`, `proof_needs_no_full_hash_without_the_state_directory` (the former expected failure, for every scheme),
`summary_copy_is_private_and_is_restored_until_its_content_is_obsolete`, `receipts_are_stored_once_the_disk_accepts_writes_again` and `evidence_against_a_censor_outlasts_a_hung_disk`.

**Cost.** One read of each summary at the start, and of its copy in each period. The daemon now writes to slot directories: at most 33 KB per file above 256 KiB. A copy stays behind if its
catalog record is lost before its file is removed. A slot directory that hangs can delay the search for a file without a stored summary by an eighth of the response window.

## Read-only slot directories

| Case | Fix | Test |
| --- | --- | --- |
| The file's slot directory is read-only | The next writable one gets the copy, and a request looks in all of them before it starts a hash | `summary_of_a_read_only_slot_directory_is_copied_to_another` |
| The listing kept one directory per content, so a damaged copy hid an intact one | It keeps all | `damaged_summary_copy_hides_no_intact_one` |
| No directory is writable, and the 256 MiB for summaries are full | Another 256 MiB hold summaries three levels higher, for 88,000 more files of 1.5 GB. Their samples read eight times as much, and run as long jobs to bound the memory | `file_without_room_for_its_summary_anywhere_is_proved_from_a_coarse_one` |
| Unconfirmed receipts exceed 64 MiB while the state disk hangs or is full | From 32 MiB on they are also appended to a log in a slot directory, and then count as evictable. They stay queued, so the state directory still gets all that fit | `unconfirmed_receipts_overflow_into_a_slot_directory_while_the_state_disk_fails` |

A background check of the copies makes the coarse summary, so a state directory that is lost between a restart and that check still costs a hash. For a while the helper `prove_without_state` waited for the check in every test.
Now only the test of the coarse summary does. The others pass without the wait, and `proof_needs_no_full_hash_before_the_coarse_summary_is_made` is an expected failure. Making the summary before the proof would only
move the start of that gap, and delay each first proof.

**Cost.** During an outage of the state disk, a slot directory can get receipts up to the same size limits. `explain` must be pointed there; the log names the directory.

**Still open, and not fixable.** Both cases have no writable disk at all.

- A restarted daemon has nothing but the file. An opening holds hashes that depend on every other byte of it, and validators keep only the root, so it must read all of them
  (`proof_needs_no_full_hash_if_the_slot_directory_is_read_only_too`). A running one with *B* bytes per file reads a share of about 32/*B* of it per sample, so any limit on memory is one on files.
- Receipts are signatures, which cannot be derived again. Bounded memory holds a bounded number, and to stop proving instead would cost the slots (`no_unconfirmed_receipt_is_lost_while_the_state_disk_hangs`).

**Rejected.** An extended attribute holds 4 KB, and changes the ctime by which the catalog recognizes a file. A directory that the operator did not name, such as `/var/tmp`, must not get masking keys.
