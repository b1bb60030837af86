# A repaired validator's votes stayed suspect

**Found in** the project's own records ([invalid payloads](../../invalid-payloads.md)).

**How it showed.** Read from the code, then shown by a unit test. Five validators sent one invalid share each and were repaired, and a sixth stayed faulty. Whenever the quorum needed the five, the certificate came one checkpoint late.

**Cause.** One invalid share made its author's shares suspect until the process ended, and suspect shares get three pairings per checkpoint.

**Fix.** The distrust ends 32 checkpoints after the last invalid share that was checked. Each relapse doubles that number.

**Test.** `distrust_of_an_offender_expires`.

**Cost.** A faulty validator can cause another failed sum, and so one pairing per validator, after 32, 64, 128 checkpoints and so on.

**What remains.** Within the distrust, a quorum that needs several suspects beside a faulty one is still one checkpoint late.
