# `provider status` could lack the last challenge of a slot that was no longer listed

**Found by** a model that tested the daemon and wrote none of it, with a script against real processes.

**How it showed.** The documented check before deleting a file is that `provider slots` omits the slot and `provider status` shows no challenge. A script that polled both deleted the file within 200 ms of the close, and was slashed.

**Cause.** The list is from the ledger, and the status from the newest certificate, which was still of the previous period.

**Fix.** `provider status` waits for a certificate of the open period, and is marked as stale after 5 s without one.

**Tests.** `status_of_a_period_that_has_closed_is_stale`. The script passes, but it already passed once before this fix, after commands had begun to wait for a read barrier.

**Cost.** One more confirmed query, and a wait just after a period has closed.
