# Measuring a large machine on five cores

The one-machine row needs 32 cores, and ten times the market needs 11 for the load generator alone. Only five were free.

**Method.** A preloaded library made `clock_gettime`, `epoll_wait`, `nanosleep` and futex timeouts run k times slower in every process of a benchmark. Five cores then act as 5k, with the real
binaries, sockets, signatures and disk. The same library hid AVX-512 IFMA by trapping `cpuid`. `tools/slowed-clocks` has the library, without that trap, and a script that measures one window of a stampede.

| It shows | It does not show |
| --- | --- |
| CPU time by thread and function, and bytes written | The limit of one thread, which seems k times faster. Multiply its CPU time instead |
| Whether windows, limits and timeouts allow a rate | Stalls and disk latency, which seem k times shorter, or any limit of a link |
| The verdicts | The cache misses of 32 real cores. Here 100 processes share five |

So its latencies are lower bounds, and no target counts as met by them. The machine's other cores were busy throughout.

**CPU times compare only within one run.** The same code took 0.43 and 0.52 core in two runs, with and without LTO, while builds on the other cores shared its caches. Counts of calls do not vary like that.
