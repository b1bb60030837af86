# Payload streams

Protocol version 3 moves submissions out of blocks ([docs/design/streams.md](../docs/design/streams.md)). This entry has the designs that lost, and
each place where building the chosen one showed its specification to be wrong.

## The problem

With payload in blocks, every round waits for the largest block on the slowest link. Measured on 100 machines in five regions:

| Design | Load | Links | p99, ms |
| --- | --- | --- | --- |
| Version 2 with `token`: receipt; confirmation | 16,700/s, 2 MB/s | unlimited | 520; 2,047 |
| Bluestreak's commit, payload in blocks | 27 MB/s | unlimited; 1 Gbit/s | 747; 3,139 |
| Bare streams, until a quorum has synced | 27 MB/s; 59 MB/s | 1 Gbit/s | 271; 283 |

Version 2 also collapsed after a 10 s partition on 100 Mbit/s links, and slashed honest providers under overload, because rounds and
deadlines ran on while proofs were refused. Reference credit, secured blocks and witness selection were three patches on the same cause.

## Designs that lost

Every figure in this table is **modelled**, for 100 validators in five regions. None of these was built.

| Design | Why it lost |
| --- | --- |
| A promise to reference the fragment in a block, which peers accept once they hold it | Orders in 421 / 588 ms at p50 / p99, but data that one honest validator holds delays every commit |
| An availability certificate before listing, as in Autobahn | A safe receipt takes two round trips: 187 / 451 ms |
| Votes without promises, as in Starfish | No round is known by which acknowledged data is ordered, so receipts wait for the commit: 522 / 688 ms |
| Counting absent stake toward ordering, instead of a clearing limit | One honest validator may be the only holder, so slashes remain possible |
| Holding `cleared_round` back under saturation, instead of postponing | One provider at ten times capacity misses 98%, because no validator is saturated in time |
| Refusing from 500 ms of queue, and postponing by one round per saturated round | 3% to 98% missed, at up to 18 sends |
| No limit on openings under saturation | Byzantine validators keep admitting challenges, and honest responses are missed after 32 windows |
| Choosing the validator with the lowest recent receipt time | 12% to 81% of tenfold meets a full queue |
| One signature per sync, over a Merkle root; BLS per fragment | Receipts of 19.5 KB instead of 4.5; 1.16 cores instead of 0.05 (both computed) |
| One congestion window per author; none | Goodput of 75% instead of 91% on 1 Gbit/s; queues of up to 38 s on 40 Mbit/s |

The chosen design was modelled at 150 / 280 ms for a certified receipt, and 552 / 719 ms until ordered. Its first run on 100 machines
measured 178 / 310 and 691 / 1,010 ms, with clients and real proofs, and passed every check.

## Where the specification was wrong

| It said | What building it showed | Now |
| --- | --- | --- |
| Select BBR | With a bare quorum, the receipt p99 was over 5 s | [CUBIC until a connection loses packets](congestion-control.md) |
| A receive window reopens per round | Crashes slowed rounds from 100 to 150 ms or more, which cut each author's limit from 1.2 MB/s to 0.8 or less, while the survivors had to carry more. This was found by reading a trace; its own gain was not measured | It reopens by time |
| Each own block logs its `promise_floor`, its round plus 4 | A restart would restore 60 rounds of fragments as open promises, 160 MB at the headline load (computed). A validator that only catches up would never let the log prune | The floor is logged after each evaluated commit, 35 rounds above its leader. No later promise can be that low, and it restores about 23 rounds |
| A validator with a lost disk grants no window | It would then fetch 70 rounds of fragments one request at a time. Holding is harmless: only a promise or a vote claims anything | It holds and acknowledges, and promises nothing |
| The window bounds a Byzantine author's memory | An empty fragment has 28 bytes and takes about 300 in memory, so one window held 46,000 | Also at most 4,096 fragments per author |
| `Effect::Forward` runs on a thread of its own | Every host would need that thread, and an argument that its ledger is recent enough | The check is an input of the evaluator, so it follows the commit that made it due |
| The author opens nothing while 32 fragments are unlisted | One leader timeout stopped receipts | 64 |

The entries on the [mempool](mempool.md), the ledger, the client and the fetching of fragments have their own lists.

## A livelock that the streams exposed

In the first crash run on 100 machines, 10 of the 16 restarted validators hung for good. A debugger showed the sequencer in the sweep
of the block fetcher. Catch-up now waits for fragments, so the DAG stalled for seconds just below the head, with about 600 waiting
blocks. The stall doubled each source's fanout every 500 ms, so a sweep made up to 84 x 600 x 84 lookups (computed). It then took longer
than the 100 ms after which the next was due, and one ran after every message. No test had 100 validators, a stall and real time together.

A sweep now stops after 200,000 lookups, and the next one waits four times its estimated cost. I first searched the new stream and
catch-up code for an endless loop, which was the wrong place.

## What the deletion of credit costs

A chain that stays in version 1 or 2 loses the defence of [reference credit](reference-credit.md) against withheld history, until it
upgrades. In version 3 a block has at most 5 KiB and `gc_depth` is at most 20, so the same six attacks stall commits for under 2 s with no
special rule (`crates/consensus/tests/consensus/withholding.rs`).

Promises are no longer adopted from peers at a restart. The test of rollbacks that no block reveals had two of four validators roll back
beside a dead author, which is beyond the fault model. It now has two of seven.
