# Four hung files cost the challenges of their whole subdirectory

**Found by** a model that wrote none of the product, with a script against real processes. Release 0.3.0 passed it.

**How it showed.** 2,400 files in 24 subdirectories of a hard disk, and four reads in one of them that never return. During the proofs, all five challenges to intact files there were missed, and none elsewhere.

**Cause.** Deadlines decide only among the directories that hold the fewest workers, in steps of four, and workers that cannot exit count. Of more than 16 directories with a backlog, one always holds fewer than four.

**Fix.** A response that has waited for 1 s is also queued under a key against which no directory counts, and no mount either while the lane is full. Four do so at a time, so challenges to a slow or hung directory cannot take the lane.
If the lane is not full, workers may be short, and a dead mount must not take the last ones. The [retries beside a dead mount](dead-mount-blocks-retries.md) share this mechanism.

**Test.** `response_beside_hung_files_overtakes_the_backlogs_of_other_directories`, for directories and for mounts. The script passes, with and without its control.

**Cost.** Up to four of 64 workers can serve responses ahead of their turn. The proofs of such a directory, and a search in it, still come after the other backlogs.

**Still open**, as another model showed, also in 0.3.0: with 80 tasks the lane is never full, and the mount counts as dead, so nothing overtakes (`response_beside_hung_files_overtakes_under_a_task_limit`). No fix was tried. One must tell a few hung files from
a dead mount, for example by recent calls that returned, or challenges would take the last workers. By reading, the four permits go in order of arrival, so a burst of challenges may still be late.

**Rejected.** If killed workers did not count, a dead directory would get every new worker.

**Replaced** by [volumes](../../provider-volumes.md), in which responses have their own workers. That fixed both open cases.
