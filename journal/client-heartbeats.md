# When a client sends heartbeats

A heartbeat says that the network serves the provider. A missing one can pause every deadline, and a false one can let a deadline pass during an outage. The rule
as designed was: send none while a poll has found no newer status, or evidence has had no receipt, for 40 rounds. Writing it showed three ways to silence a healthy provider.

| Case | Rule |
| --- | --- |
| An early poll finds the status that the session already has, and the next regular one is 15 s away | A sampled session polls until it finds a newer one. That also shortens the pause after a halt |
| Checkpoints are further apart than the timeout | The wait counts from when the next checkpoint was due |
| A faulty stream invents a challenge, whose response no validator receipts | A streamed challenge is exempt once any validator has answered `unknown_challenge` |

Counting only certified challenges would have been simpler than the last rule. But a status shows a challenge up to 15 s late, and the pause's hold of 96 rounds does not return that time.

One case was added in the other direction: a session that cannot fetch its owed slots has built no proof, so the designed rule would have called it served.

The host asks each sampled session once per interval, instead of sessions emitting an action. A gateway then sends one request per validator without a queue that merges them,
and sessions outside the sample have no further timer.
