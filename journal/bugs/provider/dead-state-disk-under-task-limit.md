# A dead state disk cost proofs under a limit of 30 tasks

**Found by** a model that tested the [move of all disk use to workers](daemon-cannot-exit-on-hung-mount.md), and wrote none of it.

**How it showed.** One of 40 intact slots was missed in every second period.

**Cause.** A proof tests a hung state directory with its own worker. That timeout moved the proof to a lane for retries, which needs seven idle workers, and the dead mount left six. By reading, the stuck worker also counted against the healthy disk, and the search could wait for good for a worker on the dead mount.

**Fix.** Such a proof starts again in its own lane, and the worker counts for the state directory. Once forks fail, a directory that holds a stuck worker is not tested again. A job that waits for a worker is skipped when the directory hangs.

**Tests.** `hung_state_disk_costs_no_proof_when_few_workers_can_start`. The script misses nothing in five periods.

**Cost.** At the task limit, a state directory that holds a stuck worker is used again only after that has exited, or after a remount.
