# Beside a dead mount, one slow read of a healthy disk lost its challenge

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** Under a limit of 30 to 80 tasks, one of two disks was dead. A read of the other took 1 s once, and that challenge was missed, while the disk was idle and later challenges were answered.

**Cause.** A retry must leave six idle workers to first attempts, and the probes of a dead mount take all others for good. A retry becomes a first attempt only once its mount's timeout has doubled, which one slow read does not cause.

**Fix.** When no worker can start and only other mounts hold killed ones, a retry that has waited for 1 s also competes in the lane of first attempts, with its own longer timeout. Two short retries and one long one may do so at a time.

**Test.** `retries_of_an_intact_mount_run_beside_a_dead_one_and_take_few_workers`. The script passes, with and without its control.

**Cost.** One timer for each waiting retry.

**Rejected.** Exempting healthy mounts from the reserve fails when a probe of the dead mount heads the retries' queue, and lets files that hang on NFS take every worker.

**Not covered.** Both disks below one mount, as in a union file system.

**Replaced** by [volumes](../../provider-volumes.md), which keep a worker for a first retry within one mount too.
