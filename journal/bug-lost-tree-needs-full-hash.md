# A proof waits for a full hash if its tree and its summary are lost (partly open)

**Found by** the project's own records.

**How it showed.** By reading: without both, or with a hung state disk and no room for the summary in memory, the file is read in full before its next proof. Receipts are dropped once 64 MiB wait for a hung disk.

**Cause.** An opening has hashes of all the rest of the file, so nothing shorter than a full read yields them. A bounded queue must drop something, or stop proving.

**Fix.** Only the avoidable part is fixed. After a restart with lost state, a slot that was already proved, or only accepted, had no request, so its hash began with its next challenge, however long the daemon had been idle. Such slots are now prepared at the start, two at a time, so that a challenge does not queue behind them. That also loads their summaries into memory.

**Tests.** `lost_trees_are_rebuilt_after_a_restart_before_any_request`. The rest has expected failures: `proof_needs_no_full_hash_without_a_tree_and_a_summary` and `no_receipt_is_lost_while_the_state_disk_hangs`.

**Cost.** One read of the summary of each large slot at the start.

**Left to try.** A second copy of each summary on the disk of its file, which the daemon so far only reads. Coarser summaries when memory is short, which make each sample read more.
