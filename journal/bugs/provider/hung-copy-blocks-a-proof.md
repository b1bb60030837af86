# A hung copy of a summary blocked the proof of an intact file

**Found by** the [review of the first changes after release 0.5.0](../../review-release-5.md), by reading, and reproduced with real daemons. The [protection of tuple summaries](one-loss-destroys-tuple-summaries.md) had introduced it, so no release has it.

**Cause.** Without a stored summary, a request looked in the directories above its file, and repeated each read until it returned. Those include the slot directory's `.proofledger/`, which the request had just given up as hung.
So after the loss of the state directory, one hung summary had its slot slashed in every period. A commitment does not show its kind, so that hit keyed slots too, which the daemon had earlier hashed and proved.

**Options.**

| Option | Verdict |
| --- | --- |
| One attempt per file | Each file of a hung directory would keep a worker for *W*/8 |
| Skip a directory while the scheduler knows it as hung | Nothing would test it again, so one stall would cost the tuple trees of a whole disk |
| **Read each directory as a cache, as the slot directories' copies are read** | Chosen. It fails at once during an outage, and one skipped job tests whether that has ended |

The job that lists the directories no longer asks whether they exist, because that call can hang too. The reads have the class of responses, because a long wait for a worker counts as an outage.

**Remains.** An outage belongs to a directory. So if the state directory is lost too, a request for another tuple slot that falls into one builds its tree again.

**Tests.** `file_whose_only_summary_hangs_is_hashed` and `hung_summary_beside_a_file_hides_no_intact_one_above_it`, which both failed first.
