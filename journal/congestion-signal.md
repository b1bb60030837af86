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
