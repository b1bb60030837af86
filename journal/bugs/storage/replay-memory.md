# A full replay took 600 MiB

**Found in** the project's own records ([catching up](../../catch-up.md)), where the limit of the documented command had been raised from 512 to 640 MiB.

**How it showed.** A replay of 11 minutes with 2 million slots peaked at 554 to 608 MiB, and seemed to grow.

**Cause.** Not the heap. A profile with jemalloc's sampling, every 4 GiB of allocations, showed 347, 374, 407, 404, 446, 407, 410, 399, 420, 408, 396, 400, 376, 407, 422, 393, 409 and 413 MiB.

| At 404 MiB | MiB |
| --- | --- |
| The registry, including the unused end of its vector | 131 |
| Fetched fragments | 55 |
| Retained challenges and openings | 67 |
| Fetched commits | 36 |
| Providers' statuses; their accounts | 33; 32 |

The other 200 MiB were freed memory, which mimalloc kept for 10 s or more.

| Allocator setting | Peak, MiB |
| --- | --- |
| The node's | 608 |
| No transparent huge pages | Stopped at 588 |
| Ranges from 128 KiB are purged at once | 442 |
| No purge delay | 464 |
| jemalloc | 460 |

**Fix.** A node that is 1,000 commits behind sets the purge delay to 0 until it is ready. The other option that works is already switched by the API's memory limits, and two owners would restore each other's values.

**Test.** `memory_is_purged_at_once_from_a_long_gap_until_the_node_is_ready` covers the switch. The memory itself needs the catch-up benchmark, whose limit is 512 MiB again.

**Result.** 471 MiB. A catch-up by snapshot took 384 MiB instead of 425. An hour's replay needs 20 GB of disk, and was not run.

**Cost.** Page faults during a long catch-up: 110 s of CPU time instead of 89 for the replay, and 6.5 instead of 4.9 for a snapshot. Each is one run on a busy machine.
