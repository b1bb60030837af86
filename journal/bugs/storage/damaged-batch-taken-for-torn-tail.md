# Damage to the last synced batch can pass for a torn tail

**Found by** the project's own records.

**How it showed.** With one flipped bit in that batch and a power loss, the node starts without it. Peers revealed the missing block, so nothing was signed twice. A promise in the batch would be forgotten unnoticed, as with an undetected backup.

**Cause.** The marker that proves a sync becomes durable only with the next one.

**Fix.** After each sync of the log, its end is written to a second file and synced, before anything is acknowledged. Valid records that end before that position are corrupt. A second sync of the marker would cost the same, but would miss damage that covers the marker too, a truncated segment and a missing last one.

**Test.** `damage_to_the_last_synced_batch_is_reported_after_a_power_loss` was an expected failure, and `truncated_or_missing_last_segment_is_an_error` is new. Two tests that cut a log after its sync to emulate a crash before it now also undo the new file. The original scenario passes, with and without its control.

**Cost.** Twice the syncs on the path of every block and receipt. At 59 MB/s the median write and sync took 7 ms on a busy machine, against 3 ms measured earlier. The effect on latency with 100 validators on one disk is not measured. A copy of a running node's directory is refused more often.

**Attempts and wrong guesses.** No rule for reading could do it: a lost sector of a synced batch and an unwritten sector of an unsynced one leave the same bytes. Treating every torn tail as a lost disk would halt the chain after a common power loss.
