# The daemon could not exit while a mount hung, and its successor was refused

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** A FUSE server took requests and did not answer. After `kill -9` the process stayed, with its lock and its metrics port, so every slot of the healthy disks was slashed. A hung state disk did the same.

**Cause.** Six things still ran on threads of the daemon: the check of the slot directories, the cleanup, the lock, both receipt logs and the two JSON files. A process cannot exit while one thread is in such a call.

**Fix.** All are jobs of workers. One worker leaves the pool and holds the lock, because closing a hung descriptor hangs too; if it dies, the lock is taken again. It exits when its socket closes, slightly after the daemon, so a successor tries for 2 s before it gives up. A receipt job reopens its segment, and starts a new one after a torn line. The error that ended the daemon is no longer hidden by "the last receipts are not stored".

**Tests.** `only_workers_use_the_slot_and_state_disks` records which processes make a call on those paths. The scripts pass in all four variants, and with their controls.

**Cost.** One more process and three fewer threads. A second daemon is refused after 2 s instead of at once. A receipt can be stored twice if its write times out after 10 s.

**Rejected.** A lock on an abstract socket needs no disk, but excludes neither an earlier release nor a daemon in another network namespace.
