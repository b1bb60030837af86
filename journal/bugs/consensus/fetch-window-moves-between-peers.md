# A slow link's fetch window moved from peer to peer

`many_sessions_at_ten_times_the_link_capacity_miss_nothing` failed on some commits and passed on their neighbors: a validator on a 100 kB/s link was still catching up after 60 s.

**Cause.** A log of its requests showed it. The initial window of two largest answers is 1 MB, which is over a minute of one peer's share of such a link. Once the other peers had an overdue request,
about 80 requests went to the only one that had none. They timed out there, left the window, and went to the next such peer. The duplicates still arrived when no commit waited for them any more.

| Change | That test's schedules | `validator_behind_a_delay_of_12_to_24_s` |
| --- | --- | --- |
| None | 1 of 8 fails | Passes |
| Let answers for completed commits lengthen the timeout | 2 of 8 fail | Not run |
| Count no duplicate as delivered | 1 of 8 fails | Not run |
| No fan-out of retries, in two variants | Fails | |
| Request at most 32 commits ahead | Passes | Fails |
| At most 8 open requests per peer | 0 of 10 fail | Fails |
| At most 24; at most 32 | 1 of 6 fails | Fails; passes |
| **At most 8, while any request is overdue** (16 does as well) | 0 of 6 fail | Passes |

A long round trip needs many open requests, and a slow link few. Only an overdue request tells them apart, so no constant serves both.

**Wrong guesses:** the first four changes, all made before looking at the requests.

**Cost.** One silent peer keeps the limit in force for up to 60 s. Catch-up then fetches 8 commits per peer and round trip, which matters only for a small committee with round trips of seconds. That case is untested.
