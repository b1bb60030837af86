# Files that were restored at the paths of a hung mount were never used

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** After `umount -l` of a dead FUSE mount, the files were restored at their paths. They were slashed in every period, while `scrub` called them intact.

**Cause.** To bound the workers that cannot be killed, no job touched a path again until its killed worker had exited, which was never.

**Fix.** A job that waits for such a worker rereads the mount table, and the hangs of every path with another mount are forgotten. Other repairs do not show there: a replaced file, or a server that lost one request. So each mount also gets one *probe* of such a path, at intervals of a quarter of the outage, and each probe that returns allows two more. A scan skips a hung file only while a request is retrying it.

**Tests.** `worker_that_cannot_be_killed_does_not_block_its_path`, `new_mount_ends_the_hangs_of_its_paths_only` and `dead_mount_gets_few_probes_and_a_repaired_one_many`. The script passes, with and without its control.

**Cost.** A mount that stays dead for a day keeps about 50 more workers.

**Rejected.** A backoff per path leaks about 25 workers per file and day, and a fixed interval leaks without a bound.
