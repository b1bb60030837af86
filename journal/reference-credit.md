# Credit for the bytes that a block references

**Problem.** A coalition reveals `gc_depth` rounds of full blocks to one validator that the quorum needs. It cites them, and commits stall
while it relays up to 4 GB to each peer. Three attempts at a [faster transfer](catch-up-starvation.md#a-withheld-history) only moved the failing seed.

**Evidence.** `crates/consensus/tests/consensus/withholding.rs`: 3 of 10 validators reveal 300 MiB, over gigabit uplinks in virtual time.
Each row adds to the one above. Ranges cover four shapes of history; the next 80 rounds take 5 s without an attack.

| Version | Longest commit gap | Next 80 rounds | Sent in total | Gap if each validator gets another history |
| --- | --- | --- | --- | --- |
| 534b048 | 68 to 121 s | 76 to 136 s | 8.4 to 15 GiB | 49 s |
| Credit, spent by every validator | 2.3 to 2.6 s | 27 to 37 s | 3.9 to 4.8 GiB | 3.0 s |
| No duplicate or uncited blocks in [fetches](fetch-review.md) | 1.3 to 1.6 s | 31 to 34 s | 3.4 to 3.7 GiB | 3.1 s |
| **Only the first rank spends the shared credit, and taking it for a quorum costs a wait** | 0.2 to 1.0 s | 5.0 to 7.7 s | 0 to 0.3 GiB | 3.4 s |

The second row bounds each stall but not their sum: the victim drained the whole backlog in 30 slow rounds. Every leader holds an honest
laggard's backlog, but only the victim holds a withheld one, so leaving the drain to leaders slows only the attack.
The last column is the growth of the equivocation budget, which is therefore still needed.

These were rejected on paper:

| Option | Attack |
| --- | --- |
| A rate per proposal | A validator that the quorum does not need yet is supplied for 60 rounds. Hence a window, restored when a quorum references the bytes |
| Only a credit per author | It must hold a full block, so 33 authors add 66 MiB per proposal |
| Only a total | The coalition fills it, and honest blocks are deferred |
| Charging each block to its own author | One author uses up its credit at each validator with different blocks, and honest validators cannot cite each other. Hence the parent's author pays |
| The same limit for leaders and votes | The coalition makes each honest leader slightly too expensive, and no timeout repairs that |
| Acknowledgements of possession | The coalition and half of the honest stake acknowledge 4 GB that the other half lacks |

**The healthy path** only sums the uncommitted bytes per author. In `wide_area`, latencies are the same to 1 ms with empty, 123 KiB and 2 MiB blocks.
CPU per block was 8.9, 9.2 and 15.6 µs against 8.1, 9.1 and 14.6, on a machine where two runs of one binary differed by up to 3.5 µs.

**Wrong guess.** I expected laggards that reach only each other to starve, since their oldest citable block would carry all their histories.
A test showed otherwise. Their own windows stop them from citing each other.

**The simulator** has a `RevealHistory` move. With the credit disabled, 2 of 2,000 schedules fail, against 2 of 100,000 before.

A schedule with epochs then stalled for 13 s on about 70 blocks. I blamed the size term of the authors' credit, which was the size that more than 1/3
of stake reaches, so one honest validator's large block raised it for a whole coalition. The median closes that hole, but changed nothing in that trace.
The cause was the fetcher: the queries that a full response omits waited for their timeout. Repeating them at once cut the stall to 3 s.
That had failed earlier because of duplicates, which the tracking of answers now prevents. The table above predates both changes.

**What remains.** A coalition can send new full blocks to one needed validator in every round, and that validator relays a window to every peer.
In the test, 100 rounds take 22 s (39 s before, 6 s without the attack). By calculation, one window to 66 peers takes 9 s of a gigabit link.
Cutting an author's credit after a relay would not help at that size, because the coalition can change its victim and its authors.
