# The congestion window sees only queues

**Problem.** The window followed the time until a fragment's acknowledgement. That time includes the witness's tick, its syncs, and every stop of either process, none of which a smaller window
shortens. An author opens only what a quorum's windows hold, so one slow witness in a bare quorum throttled every author ([controllers.md](controllers.md)).

## Options

| Option | Removes | Why not |
| --- | --- | --- |
| A constant allowance of 500 ms | Everything below it | Links would queue for 650 ms, and blocks with them. An experiment halved the p99, from 3.5 to 1.7 s |
| No window, only TCP | Everything | No better than the allowance in that experiment (1.9 s), and rounds were slower |
| A second acknowledgement, on arrival | Ticks and syncs | Half as many writes again, and writes are most of the CPU time. A stopped process sends none |
| The kernel's round trip or delivery rate | Also a stopped process | A hypervisor stops the kernel too. It sees neither emulated links nor a disk that lacks bandwidth, and the simulator would need a model of it |
| **The witness reports how long it held the fragment, and only a standing delay shrinks the window** | Ticks, syncs and stops | Chosen. It needs no further message |

The first half is QUIC's `ack_delay`. The second is CoDel's argument: a queue delays every sample, but a stop does not delay what arrives just before its end.
So each acknowledgement gives one sample, from its newest fragment, and the window shrinks by the least sample of the last 500 ms. It grows only by the current sample, so a new queue stops its growth at once.

A disk that lacks bandwidth is a queue, and authors must still slow down for it. So the witness leaves out of its report what its syncs took beyond their latency.

## What was wrong at first

- **The least sample alone was not enough.** In the unit test's model, a witness that ran once in 400 ms halved the rate. A full window sends only when an acknowledgement arrives, which is just after the witness has stopped again, so every sample was late.
  A process knows when it was stopped, because its tick is overdue. Both ends now subtract that too. The least sample remains for pauses of the path, such as a tunnel's.
- **Latency was learned only from small syncs**, and at three times the peak no sync is small. A sync that takes longer than the previous one's rate explains now counts as latency too.

## Its own gain

Receipt p99 in ms in the simulator, for three seeds. The slow and the starved tick were still there.

| Scenario | Before | After |
| --- | --- | --- |
| 30% paused, one validator's syncs slow down to 200 ms | Over 1% without a certified receipt | 1,070, 954, 1,034 |
| 30% paused, uneven disks at 17% | 3,808, 693, 3,575 | 584, 612, 624 |
| 30% paused, 17% starved | 859, 802, 1,335 | 1,231, 893, 936 |
| Twice the load, 36% starved | 549, 794, 549 | **894, 826, 1,356** |

So alone it made the last case worse. A starved author had allowed itself 500 ms, and so kept a large window for its one fragment per round. It needs [the next step](one-tick.md).
