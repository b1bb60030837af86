# A fallback that asks before it sends

**Problem.** Ten validators on one core, with 400,000 proofs in 5 s, slashed honest providers in some runs ([overload-drain.md](overload-drain.md)).
Most proofs counted at the validators' capacity. Then rounds became fast, the last 80,000 proofs counted at 500 a second, and the period's
balance could run out. An earlier patch shared the newest deadline between sessions, and made it worse.

## Finding the causes

We counted the sends by call site, and the sessions' batches by state, every few seconds. Earlier traces of single obligations had
shown only the flood. There were four causes, each hidden by the one before.

| Cause | How it showed | Change |
| --- | --- | --- |
| The fallback trusted an upper bound on the round. At 1 round a second and a minimum of 50 ms, an answer that is 2 s old allows 40 more rounds | Over 10 sends per proof, nearly all from the fallback | The bound only starts polls. A validator gets a copy when it reports the deadline as near |
| The same bound made all evidence urgent. When tables first showed an idle network, it all went wide | 521,000 sends in 5 s, and 1,400 proofs counted in 10 s | The table that shows an idle network must also show a near deadline |
| A proof whose request had timed out counted anyway, and was queued again for its receipt, **ahead of proofs that had not counted** | 185,000 batches were queued while 67,000 proofs were missing. Then no proof counted for 15 s, and the deadline came within 12 rounds | Counted evidence has no deadline, so it goes last |
| A request that waited 10 s at a validator was ended and sent again | The remaining 1.6 extra sends were retries, not copies | Sessions wait 60 s. Their own timers already handle a faulty validator |

The third was the slow tail. It explains why the earlier patch did harm: the flood had been the only way past that queue.

## Each change's gain

One run each of the same workload, at opt-level 1, with one core for the validators and five for the generator. Each row includes those above.

| Code | All proofs counted, s after the start | Least distance to the deadline while proofs were missing, rounds | Sends per submission |
| --- | --- | --- | --- |
| Before | Not in 250 | 83 | 12.1 |
| Polls before copies, two runs | 126; 136 | 71; 12 | Not recorded; 6.4 |
| Tables refute urgency, counted evidence goes last, and silence under saturation causes no copy | 90 | 83 | 2.6 |
| Sessions wait 60 s | 81 | 83 | 1.4 |

The three changes of the third row were measured only together. The merged code (6715d75) then ran each workload three times without the counters.
All six runs passed, with exactly the expected slashes:

| Workload | Sends per submission |
| --- | --- |
| 400,000 proofs in 5 s | 1.31, 1.92, 1.44 |
| 320,000 proofs in 2 s, which used to time out | 1.65, 1.29, 1.56 |

So half of the runs still miss the target of 1.5. We did not count the remaining sends by cause.

## Why each validator decides for itself

The fallback exists for the case in which faulty validators lie about everything. So whatever holds it back must not be theirs to say.

| Option | Verdict |
| --- | --- |
| No fallback while tables show saturation | Faulty validators and one crashed honest one can cause saturation while the deadline stands still |
| A window per recipient | We had thought this the most promising. But the smallest window is one submission, so 40,000 providers still send 4 million copies to 100 validators |
| Wait until more than 1/3 of stake reports a near deadline | Safe against liars, but a client that reaches only a few validators would never fall back |
| **A copy to each validator that reports a near deadline** | An honest validator gets the evidence within 8 rounds and a round trip of being 56 rounds from the deadline, whatever others say. A liar gets copies or refuses them, and affects nobody else |

Only the last was built. It costs one round trip, which is taken from the 8 rounds that the step to 1/3 of stake used to have. In a real
emergency the copies now go to every validator at once.

**What remains.** A report has no postponement for responses, so with a response window under about 100 rounds an overload still copies the open
responses to every validator. They are few, because saturation sheds challenges.
