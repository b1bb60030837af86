# Where the time of the main job goes

## The questions that need separate machines

100 validators at the peak need about 90 cores and write 2.7 GB/s, so one 32-core machine shows only its own overload: `possession-local.toml` has a p99 of 17 s there.
Ten validators at a twentieth of the load gave the table below its shape, but cannot answer these:

1. Does `possession.toml` have exact verdicts and no pause under the deadline rules of version 5, also when 32% of stake is paused in the stampede?
2. Of the time above the 271 ms of the bare streams, how much is waiting for ticks, for disks and for cores, and which machines come last?
3. Which of those parts grows when a third of stake is paused, and at twice the peak?

The smallest cluster for that has the 100 validators of the workload and 15 generators.
