# Damage to the last synced batch can pass for a torn tail

**Found by** the project's own records.

**How it showed.** With one flipped bit in that batch and a power loss, the node starts without it. Peers revealed the missing block, so nothing was signed twice. A promise in the batch would be forgotten unnoticed, as with an undetected backup.

**Cause.** The marker that proves a sync becomes durable only with the next one.

**Fix.** None. The bug is open.

**Test.** `damage_to_the_last_synced_batch_is_reported_after_a_power_loss` is an expected failure.

**Cost.** The validator counts toward the faulty third for about 70 rounds.

**Attempts and wrong guesses.** None was built. A lost sector of a synced batch and an unwritten sector of an unsynced one leave the same bytes, so no rule for reading can tell them apart. A second sync before each acknowledgement would, and doubles the syncs on the path of every block and receipt. Treating every torn tail as a lost disk would halt the chain after a common power loss.
