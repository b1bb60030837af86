# A disk that blocked writes got its readable tuple slots slashed

**Found by** a model that wrote none of the product. After `fsfreeze` under a limit of 30 tasks, the daemon lost one worker every 10 s, and 40 of 40 slots after 124 s. The [protection of tuple summaries](one-loss-destroys-tuple-summaries.md) had introduced it, and no release has it.

**Cause.** Each period, the check of a summary began with `mkdir`, which blocks on a frozen file system even if the directory exists. The scheduler remembers hangs by path, and each directory was a new one.

**Fix.** An intact summary is checked without a write. All writes near the files of a volume, and the removals, which had the same mistake, share one path and hold its only permit, as [downloads](downloads-of-hung-files.md) do.

**Cost.** Those writes of a volume run one at a time.

**Test.** `blocked_writes_in_many_directories_of_a_volume_take_one_worker`. Only the reproducer freezes a file system.
