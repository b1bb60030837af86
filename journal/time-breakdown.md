# Where the time of the main job goes

## The questions that need separate machines

100 validators at the peak need about 90 cores and write 2.7 GB/s, so one 32-core machine shows only its own overload: `possession-local.toml` has a p99 of 17 s there.
Ten validators at a twentieth of the load gave the table below its shape, but cannot answer these:

1. Does `possession.toml` have exact verdicts and no pause under the deadline rules of version 5, also when 32% of stake is paused in the stampede?
2. Of the time above the 271 ms of the bare streams, how much is waiting for ticks, for disks and for cores, and which machines come last?
3. Which of those parts grows when a third of stake is paused, and at twice the peak?

The smallest cluster for that has the 100 validators of the workload and 15 generators.

## The table

Commit b9b6e7f7, one run of each column. 100 validators with 4 vCPUs and 1 Gbit/s links in five regions, and 15 generators. The links have 60,000-byte packets, and pass through
tunnels that use the machines' cores. Processors differ, and the hosts took 0.35 core from the median machine and over 2 from the worst. The three runs cost 96 core-hours.
`tools/timeline` followed one fragment in 256, which is about 4,000 batches a run, so its slowest 1% is about 40 batches in a few fragments. Its logging was on in all three runs.

**The limit is a p99 of 271 ms.** That is what bare streams took on such machines: one round trip from Tokyo to its quorum (233 to 243 ms, with up to 8 of jitter), a wait for a
20 ms tick at each end, and one sync. With 32% of stake paused every quorum needs Tokyo, and the limit is 335 ms. At twice the peak the bare streams take 283 ms.

| | The peak | 32% paused for 20 s | Twice the peak |
| --- | --- | --- | --- |
| Receipt at the client, p50 / p99, ms | 175 / **377** | 197 / **18,203** | 520 / **3,138** |
| p99 over the limit | 1.4 times | 54 times | 11 times |
| Worst 5 s, p99, ms | 453 | 23,331 | 4,420 |
| Challenges refused | 0 | 30% | 52% |
| Verdicts | exact | exact | exact |
| Paused rounds | 0 | 187 | 318 |
| Certificate lag, most rounds | 4 | 6 | 5 |

**One request**, from admission until a quorum's promises are verified, through the witness that completed the quorum. Cells are typical / slowest 1%, in ms.

| Part | Kind | The peak | 32% paused | Twice the peak |
| --- | --- | --- | --- | --- |
| In the author's mempool | waiting for a tick or a window | 9 / 37 | 17 / **7,807** | 27 / **2,578** |
| Opened, but not sent to that witness | waiting for its window | 0 / 0 | 0 / **3,392** | 13 / 70 |
| The link's least round trip | propagation | 126 / 245 | 119 / 122 | 156 / 207 |
| Above that round trip | sending, jitter and unread sockets | 12 / **68** | 19 / 185 | 85 / 139 |
| At the witness, before its sync | waiting for a tick, the disk or a core | 13 / 10 | 18 / 61 | 63 / 53 |
| The witness's write and sync | disk | 3 / 3 | 4 / 97 | 14 / 11 |
| Verifying the promises | computing | 1 / 12 | 1 / 1 | 2 / 1 |
| Total | | 164 / 373 | 178 / 11,665 | 359 / 3,058 |

The client's own part is the rest of its latency: building the evidence, its link, admission, verifying the receipt, and any retry. That is about 11 ms at the median of the peak. It was not split further.
Fragments that were ordered before a quorum had promised them, or that asked for no promise, have no such path: 10%, 14% and 18% of the batches. The sample omits them.

**Each phase across the machines.** Cells are the times in ms at which half / 90% / the last of the validators had finished, for the median fragment or checkpoint.
Fragments count from their opening, and checkpoints from the first validator that computed them.

| Phase | The peak | 32% paused | Twice the peak |
| --- | --- | --- | --- |
| Fragment received | 55 / 124 / 194 | 58 / 125 / 290 | 63 / 128 / 310 |
| Synced, and promise sent | 75 / 144 / 366 | 78 / 149 / 561 | 106 / 430 / 1,717 |
| Promise at the author | 131 / 267 / 459 | 141 / 270 / 651 | 191 / 582 / 1,864 |
| The same, for the slowest 1% of fragments | 222 / 337 / 1,205 | 360 / 971 / 3,552 | 509 / 2,138 / 3,559 |
| Ordered and evaluated | 613 / 666 / 951 | 626 / 684 / 2,229 | 650 / 712 / 1,558 |
| Checkpoint computed | 25 / 76 / 134 | 28 / 86 / 370 | 31 / 86 / 579 |
| Certificate held | 197 / 244 / 289 | 205 / 250 / 478 | 202 / 251 / 619 |

These rows count fragments, not batches. Most fragments are opened outside the fault or the overload, so the medians of the last two columns mostly show the healthy part of their runs.

**What the machines did**, per second, for the median validator / the one at 90%. The window holds the middle 80% of the batches.

| | The peak | 32% paused | Twice the peak |
| --- | --- | --- | --- |
| Computing, of 4 cores | 0.87 / 0.98 | 0.66 / 0.76 | 0.85 / 0.94 |
| Of that, the sequencer's thread | 0.44 / 0.49 | 0.33 / 0.36 | 0.39 / 0.42 |
| That thread runnable, but waiting for a core | 0.15 / 0.20 | 0.10 / 0.15 | 0.11 / 0.17 |
| Sending, as a share of the link | 24% / 36% | 19% / 24% | 35% / 44% |
| The log's thread writing or syncing | 17% / 22% | 13% / 20% | 15% / 19% |
| Cores idle | 1.66 / 2.04 | 2.10 / 2.46 | 1.77 / 2.07 |
| Cores taken by the host | 0.35 / 0.99 | 0.36 / 1.34 | 0.40 / 1.22 |

The remaining core or so is the tunnel and the kernel. The windows of the last two columns include healthy seconds: within the stampede at twice the peak, `bench` measured 0.97 core and 61 MB/s.

**Why the last were last: slower machines.** Apart from the link's round trip, six validators sent the last promise for 77% of the fragments at the peak, and for 76% and 52% in the other runs.
They had no more work than the others: their sequencers ran for 0.39 to 0.47 core at the peak, and they sent 29 to 31 MB/s. But their hosts took 1.1 to 2.1 of their 4 cores, and their sync p99 was
53 to 108 ms against a median of 12. Only some of them stayed slow from one run to the next.

## What follows

- **At the peak, machines mostly wait, and for propagation.** It is 77% of the typical path and 66% of the slowest. The tail from 90% to the last validator (190 ms) costs nothing, because a quorum does not need it.
  Of the 128 ms above propagation in the slowest 1%, 68 are in links and unread sockets, 46 wait for a tick, and 12 verify promises. Disks add 3. So fewer messages and a sequencer that gets a core at once are worth more than faster syncs.
- **In both failures nothing is busy.** Cores, links and disks are under half used, and less in the pause than without it. 96% of the slowest requests' time in the pause, and 87% at twice the peak, passes at the
  author before the fragment is sent. The author waits for windows that the slow machines hold closed, once the quorum needs one of them. So what must change is how validators coordinate, not how much they compute.
- **Wrong guess:** I expected the slow machines' syncs to dominate those tails, since their p99 reaches 260 to 350 ms. They are under 1% of them. Their delay only feeds the windows.
- The pause rule kept every verdict exact in all three runs, and paused nothing in the healthy one.

Repeat this table after each large change. [The next runs](hundred-machines.md) have it for the new flow control.
