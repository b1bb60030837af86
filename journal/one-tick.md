# One tick

**Problem.** A starved validator ticked only with its own blocks, and an overloaded one every 100 ms. Each tick opened one fragment. Both modes saved CPU time on a shared machine
([one-machine.md](one-machine.md)), but a quorum that needed such a validator waited for a round, and the round waited for the same validator.

**Decision.** The tick is 20 ms whatever the load, and opens fragments until the windows are full. [Deadlines](deadline-ticks.md) save the CPU time instead.

| Option | Result |
| --- | --- |
| Remove only the slow tick | Worse in an experiment with real processes: 5.3 s instead of 3.5 |
| Remove only the starved tick | 1.9 s in that experiment, because the congestion window still shrank |
| Repeat the opening until nothing fits | Each tick of a backlog ended with a fragment of one batch, which costs every witness a signature. It repeats only after a fragment of the largest size |

Two further rules made a delay worse.

- **A block lists 32 fragments**, so an author whose blocks were over 640 ms apart reached its limit of 64 and stopped. The slow tick had hidden that. Each unlisted fragment beyond 16 now delays the next by 4 ms.
- **An own block queued its sync behind a running one.** What arrived next waited for three syncs. The block's sync now starts when the running one ends, and covers all that has arrived by then.

## Its own gain

Receipt p50 / p99 in ms in the simulator, for three seeds, on top of the [new congestion signal](congestion-signal.md).

| Scenario | Before | After |
| --- | --- | --- |
| 30% paused, 17% starved | 388 / 1,231; 397 / 893; 382 / 936 | 286 / 600; 285 / 568; 290 / 601 |
| Twice the load, 36% starved | 262 / 894; 263 / 826; 265 / 1,356 | 202 / 494; 207 / 568; 200 / 483 |
| 30% paused, one validator's syncs slow down to 200 ms | 482 / 1,070; 479 / 954; 484 / 1,034 | 428 / 668; 422 / 666; 427 / 669 |
| 30% paused, uneven disks at 17% | 292 / 584; 310 / 612; 301 / 624 | 287 / 639; 288 / 554; 288 / 684 |

**What remains is the stops and syncs themselves.** With initial windows of 64 MiB, the first row had a p99 of 639, 769 and 636, and the last of 591, 605 and 635.
I had guessed limits of 500 and 650 ms for the second and the last row before I knew that. They are inside the spread between seeds, so the tests now limit the p50, which is stable, and allow a p99 of 650 and 750.

## With real processes

These are the scenarios `starved-pause` and `starved-double` of `tools/scale-model`, on seven cores of a busy machine. Cells have the receipt p99 in ms and the refused challenges, one per run.
16dce53f is a release build, and the others have the dev profile. Only the two pauses of the last row alternated with two of the first.

| Build | 30% paused, 17% starved | Twice the load, 36% starved |
| --- | --- | --- |
| 16dce53f, before this work | 2,787, 9,241; 2,478, 8,579; 2,443, 9,080 | 709, 763 |
| 197a12f5, with the new signal and one tick | 1,037, 3,071; 952, 2,751 | 586, 861; 586, 980 |
| About f282a28c, also with the changes to copies, shedding and returning validators | 698, 0; 655, 0 | 622, 0 |

All had exact verdicts. After the stampede, the last build had a p99 of 320 to 410 ms per 5 s in the pause scenario, where the other two had 310 to 370. The cause was not looked for.
