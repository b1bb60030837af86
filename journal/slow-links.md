# Links with seconds of delay

**Problem.** A validator that restarted behind a 12 s delay never became ready. The guess in
[random-workloads.md](random-workloads.md), the limit of 128 waiting blocks, was one of several causes.

| Cause | Change |
| --- | --- |
| A handshake had 10 s. The benchmark's emulated delay skips handshakes, which hid this | Attempts last 200 s and overlap. One long timeout alone would delay the reconnection after a partition |
| The first message follows the handshake by a round trip, which counted as silence | The idle timeout includes the handshake's duration |
| A chunk timed out after at most 10 s, and its late answer was discarded | The timeout includes two round trips, as over 1/3 of stake shows them |
| 512 commits and one chunk per peer and round trip are no faster than the chain | The number of open requests grows with the round trip |
| The waiting set must hold a round trip of live blocks | It is limited in bytes, and grows by stake while an honest validator is far ahead |
| A leader timeout above the stall timeout made each slow round a new stall | The stall timeout is at least two leader timeouts. A random schedule found this |

With 7 processes, 20 rounds and 4,400 submissions a second, a validator whose messages are delayed by 12 s caught up 25.7 s
after a restart (one run). In virtual time, with 12 s each way, it recovers 1,600 rounds within four round trips.

## What failed

- Overlapping attempts all completed, and each replaced the previous connection at the peer. The dialer now cancels the
  others as soon as one finishes TLS.
- A waiting quota by stake at all times let a flooder take 25 MB instead of under 12, and failed two memory tests. It now
  applies only while the validator is behind.

The backfill of verdict history still takes two round trips per 32 checkpoints. The validator is ready meanwhile.
