# Faulty validators could hide a challenge by chance

**Known** from [the last fix](sample-confirms-late-certificate.md), which left two cases: a slow wall clock at the start, and silent faulty validators after a sweep that found nobody.
Writing down the argument for the fix showed four more:

- While the commit time stands still, a checkpoint is dated by its arrival. One faulty validator could then serve the chain at any speed. This needed no luck.
- The monotonic clock does not count a suspension, so a lag of that length looked like none.
- All background dials shared one ration for validators that had refused a handshake. Faulty ones could use it up by refusing their own.
- A sweep skipped the validators that the check had asked before the challenge existed, and its pace followed the number of validators instead of their stake.

**Fix.** One `Walk` cycles through a fixed order, and pauses in proportion to the stake that it has asked. Any interval of its pace so includes an honest validator. It runs until
more than 1/3 of stake has answered since the last reason for doubt, and for as long as a status is overdue. The comparison with the wall clock, the second sweep, the
synchronizations with each wave of pings and `is_committee_large` are gone.

The bound, with the default parameters and at most 7.5 s for the pause that is running (computed):

| Case | Seconds of a window of 60 |
| --- | --- |
| At the start | 15 for the walk, 15 until the session's next poll, 4 for its sweep, and the pause: 42 |
| After an outage | 30 for the walk and the pause. A status from before the challenge can end that check, and the next sweeps in 4: 42 |
| Running | 22.5 until the status is overdue, 4 of allowed lag, 7.5 of drift in 64 minutes, and 4 for the sweep: 38 |

**Cost.** A walk dials each validator once per cycle of 45 s, less jitter. So N daemons offer each validator N / 39 handshakes a second, if the committee has 25 or more. For 40,000 that is
1,000, of the 1,700 that one API thread completes, for 15 s. For 400,000 it exceeds one thread for 80 s, in which connected clients [come first](../../tls-handshake-admission.md). Neither was run with 100 validators.
A daemon that all of 100 validators refuse made 42 dials per poll interval, against a limit of 30 in the test before.

| Option | Why not |
| --- | --- |
| A quorum's signature over a nonce | It needs a new kind of submission, and it is unavailable in a halt or an outage, so the walk would have to stay too. It would spare 400,000 daemons their 34 handshakes at a start |
| A certified receipt for the daemon's own evidence as that proof | Evidence is deterministic, so a faulty validator could replay the receipt of an earlier process |
| A liveness probe without key exchange | A proxy answers it for a dead validator, and it says nothing about freshness |
| Half the pace at the start | 57 s in the worst case |
| A sweep's pace whenever a round has no answer | Refused handshakes would then speed the walk up fourfold |

**Tests.** In `policy/tests/hidden_checkpoints.rs`, the two expected failures and the tests of changing answers and of a stopped commit time failed before the fix.
