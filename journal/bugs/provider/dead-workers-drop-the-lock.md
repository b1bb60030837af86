# After its workers died, the daemon lost its lock and some receipts

**Found by** a model that tested the [move of all disk use to workers](daemon-cannot-exit-on-hung-mount.md), and wrote none of it.

**How it showed.** After SIGHUP to every process of the service, a second daemon was not refused for over 30 s, and the log blamed the state disk.

**Cause.** Dead workers stayed in the idle list, and each failed one job. That had been harmless while every job had a caller that retried.

**Fix.** The scheduler discards a dead worker before lending it, and repeats a job whose worker dies, up to four times.

**Tests.** `dead_idle_workers_fail_no_job` and `lock_is_taken_again_after_every_worker_has_died`. The script passes.

**Cost.** One system call per lease. The lock is free for a fraction of a second.

**A failed attempt.** Repeating at once used up all four attempts on workers that were still dying. The attempts now pause.
