# The queue of a healthy hard disk was taken for a hang

**Found by** a model that wrote none of the product, with a script against real processes and no fault.

**How it showed.** 5,000 files on a disk with 125 reads a second, at the default parameters. The daemon grew to thousands of workers, and missed challenges.

**Cause.** 64 concurrent reads wait for 500 ms there, and the first timeout is 100 ms. A killed worker leaves its read in the queue, and its successor adds one, so the queue grew by 500 reads a second. Only calls that returned
fed the timeout, and none did any more.

**Fix.** A call does not time out while calls that started before it keep returning on its mount. Those are finitely many, so a hang is still found one timeout after the last. A killed worker that exits late also counts as a slow
call, so a queue that has already formed raises the timeout.

**Tests.** `call_times_out_only_once_the_queue_ahead_of_it_has_stopped` and `late_exits_of_killed_workers_lengthen_the_timeout`. The script passes, with no timeout at all. With only the count of
[slow calls](slow-mount-keeps-few-workers.md) it recovered after 20 s and 1,400 timeouts.

**Cost.** A hung call on a busy disk keeps its worker until the queue ahead of it has drained.

**Left.** A disk that answers nothing for seconds, as while it spins up, looks dead. It gets up to 640 reads a second meanwhile, and must serve them afterwards.
