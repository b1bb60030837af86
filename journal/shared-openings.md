# Shared openings

## Problem

In version 1 every challenge needs its own response. A customer that filed 5,000 at once against a provider with 50 `merkle` slots and a
20 Mbit/s uplink got all 50 slashed, and 100,000 would need 1.9 GB. The limits on unanswered challenges were no defense: a friendly
customer could fill them, and so keep everyone's challenges out.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What names an opening | Its first challenge. Responses, receipts and verdict chunks keep their formats, and a version 1 challenge is an opening with one member | A new identifier needs a new submission and obligation, and a second path through the SDK |
| When an interval ends | At rounds fixed by the slot, 0.5 s later on average | 1 s after its first challenge keeps seeds in identifier order and saves an index. But it doubles the delay, and whoever times the challenge chooses the seeding leader |
| Deadlines | Per commit, once all earlier challenges have seeds, so a checkpoint still closes one range of identifiers | Per opening: staggered intervals close identifiers out of order |
| A period close within an interval | Splits the opening | One missing response would cause two slashes, or have two owners |
| A receipt as proof | A miss names the first challenge of its opening | A receipt that lists the members grows with the challenges |
| Status | Also lists unseeded openings, so absence proves an answer | Only seeded ones, complete up to a `sequence`: a stream that lies about `sequence` makes the SDK confirm an unanswered challenge |
| Status size | The oldest 131,072 openings, 11.8 MB | Without a limit per provider, a full list can exceed what the SDK accepts |
| Memory | A reserved quarter in equal shares, and a dynamic threshold (hold no more than is free) on the rest | Equal shares alone refuse an honest burst of 5,000 among 2,000 customers. The threshold alone is exhausted by 23 colluding customers. Shares by quota favor the friendly customer |

## Worst case

A slot needs one response per interval of at least 1 s, and one more per period. For 50 slots at 19 KB that is 7.6 Mbit/s, or 38% of the uplink.
The bound reaches 20 Mbit/s at 131 slots. A provider with more slots on that link can still be overloaded by customers with enough quota.

## Measurements

Four validators and three daemons on four cores, default parameters, a 20 Mbit/s uplink; one run each.

| Challenges against 50 slots | Upload | Missed |
| --- | --- | --- |
| 5,000 at once | 1 MB | 0 |
| 100,000 at once, filed in 1.9 s | 2 MB | 0 |
| 1,000 a second for 100 s | 93 MB, 7.4 Mbit/s | 0 |
| The same, with the daemon paused for 30 s | 188 MB | 0 |

After the pause, hedged copies double the upload and fill the link for 70 s. The SDK has no congestion window yet.

`measure_execution` with its defaults, one run each on a busy machine:

| Ledger | Submissions | CPU | Peak memory | Snapshot |
| --- | --- | --- | --- | --- |
| Before | 5.0 million | 6.8 s | 226 MB | 10.1 MB |
| Openings with one member | 5.0 million | 7.1 s | 262 MB | 10.1 MB |
| Shared openings | 4.4 million | 6.9 s | 277 MB | 21.5 MB |

With Zipf-distributed challenges, sharing removes 40% of the responses. A provider learns of a challenge about 0.75 s later (computed).

## What failed

The first implementation did not rehash a provider's status when an opening got its seed. The naive model and the replay from snapshots both caught it.
