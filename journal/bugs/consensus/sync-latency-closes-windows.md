# The latency of a disk closed the congestion windows

**Found by** a model that wrote none of the product. With syncs of 350 ms, real validators ordered about five `merkle` responses a second.

**How it showed.** In the simulator, four validators took 111 s for 90,000 proofs with syncs of 350 ms, and 553 s with syncs of 1 s. Without the delay they took 2.4 s.
Deadlines moved, but only within their limits, so a longer backlog would have caused slashes.

**Cause.** An acknowledgement waits for up to two syncs, and a pong waited for none. The author took the difference for a queue, and shrank its window to about 3 KB.

**Fix.** A witness delays its pongs by twice the latency of its disk, less 75 ms. Only small syncs raise that latency, so a disk that lacks bandwidth still slows its authors. No message changes, and authors of release 0.3.0 gain too.

**Test.** `latency_of_the_disks_does_not_close_the_congestion_windows`. Without the fix, proofs of round 35 had counted by round 150.
In the original scenario with 1,200 `merkle` challenges, all responses now count within 67 s. Before, 364 had counted after 103 s.

**Cost.** The round trip is the least of ten pings, so in that scenario the windows reopened about 40 s after the disks had become slow. On such a disk, the queue of a link can exceed its target by about one sync.
