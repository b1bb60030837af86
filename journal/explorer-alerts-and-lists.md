# The explorer's alerts and lists

Seven reported faults were all still true: each new test failed against the earlier binary.

**A restarted validator claimed a lost quorum.** The first guess was that only the phase `starting` needed an exception. Polling a restarted validator every 5 ms refuted it:

| Downtime | Phases, with the seconds since the start |
| --- | --- |
| 0.3 s | `starting` 0.11, `catching_up` 0.21, `ready` 0.31 while `/v1/validators` still showed no peer, until 0.36 |
| 3 s | `starting` 0.16, `catching_up` 0.19, `isolated` 0.35, `ready` 0.56 |
| 8 s | `starting` 0.16, `catching_up` 0.21, `starting` 0.31, `catching_up` 0.32, `isolated` 0.43, `ready` 0.63 |

No single answer tells a restart from a halt. So the page states a lost or endangered quorum only after it has seen the condition for 3 s, and until then says that its figures may be out of date. A page that is opened during a halt pays those 3 s.

**Open challenges.** The list of a provider's openings cannot serve a customer: it has one challenge per opening, and no customer. `/v1/open-challenges` scans the ledger's unclosed challenges in steps, like the other filtered lists. An index would cost every filing, for a page that few people open.

**A provider's total.** A stored total would change the history's schema, and a sum in the API would scan at every request. The page sums the list once, 10,000 rows a refresh, and afterwards asks only for new rows. With 80,000 slashes, on two cores of a busy machine, the total took 9 s and their export 1.8 s.

**Position and jump.** Cursors are identifiers, not offsets, so the page can jump to an identifier but not to a page number. It shows "of N" only where an account or a summary has the count.
