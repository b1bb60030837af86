# Hung files cost the intact slots of another directory when the CPU was short

**Found by** the project's own records. A model that wrote none of the product then showed it with a script.

**How it showed.** With 6,000 hung and 6,000 intact files, and 12 busy loops on the core of the daemon, up to half of the intact slots were missed in a period. The test with 30,000 files had been given periods of 20 s instead of 15 s.

**Cause.** Each timeout destroys a worker. Its directory then held the fewest, so it got the next one too. One fork ran at a time and took several time slices, so the pool stayed nearly empty. The scans for copies of the hung files also took a large part of the daemon's time.

**Fix.** A timeout counts against its directory for 10 s, up to 56 workers, so that a directory with hung and intact files keeps a few. Up to eight forks run at once. While only hung files are missing, the pause between scans is five times as long. The three changes were not measured apart.

**Tests.** `directory_with_timeouts_leaves_the_new_workers_to_the_others_and_keeps_a_few`. The script missed [1889, 0, 2176] and [3068, 1137, 0] intact slots per period before, and none in three runs after. Its control passes.

The test with 30,000 files passed with periods of 15 s on 4 cores of a busy machine, which were 13% idle. **On 3 cores that it shared with a compiler, it failed** in its third period, with 2,195 intact slots missed.

**Cost.** A directory that has had timeouts gets fewer workers for 10 s, while another has a backlog.

**A wrong guess.** The earlier record blamed the CPU time of the forks. That was about half of the daemon's, and does not explain why the control, with twice the proofs, passed.

## Second attempt

With 20 busy loops the script still failed, with [2913, 1014, 1527] intact slots missed. Forks were counted each second in the test with 30,000 files, beside a profile.

| Cause | Fix |
| --- | --- |
| The hung directory kept 4 to 7 workers, and the lanes for retries all of theirs. That was 50 to 200 forks a second, or 12% of three cores | A timeout counts without a limit for 1 s. While first attempts wait, recent timeouts also keep their places in the other lanes |
| The workers outran the spawning of requests, so the intact directory often had no backlog, and the hung one got every worker | No proof starts until a large batch is queued. Responses use the spare lane meanwhile |
| At the start every request reported a lost file, because the catalog was not yet read | Requests wait for its first read |
| The scans for copies of hung files ran four times a period | They wait while proofs are being built: for at most a period, or half the window of a challenge |

**Tests.** `hung_directory_times_out_seldom_while_another_has_a_backlog`, `pause_stops_proofs_and_no_other_job` and `only_the_scan_for_hung_files_waits_for_proofs_and_never_for_a_whole_window`. A backlog now has
about 16 forks a second. The script passes with 12 and with 20 busy loops (one run each). At 20 it failed until the last of these fixes, and its control missed slots in one period of three.

**Cost.** The first proof of 60,000 starts 1 to 2 s later. A copy of a hung file can be found later. A directory with both hung and intact files gets about 5 timeouts a second while another has a backlog.

**After it,** the test with 30,000 files and periods of 15 s failed in all eight complete runs on 3 cores, one before these fixes and seven with some or all of them, by period 8 at the latest. The machine's load average was 40 to 350, and
the cores proved 2,200 to 3,000 slots a second, so the intact slots alone took 10 to 14 s. The hung files add two things:

- 2 to 2.5 s at a period's start, in which their requests are cancelled and spawned again beside the intact ones, on one thread.
- 2 s for a full scan, which a challenge to a hung file lets start during the backlog.

**What failed.** Interleaving the requests of the two directories left 130 forks a second, because the intact queue still ran empty.

## Third attempt

The metrics and the CPU time were sampled each second, beside `perf`. No function stood out: the cost was that of 60,000 tasks, timers and queue entries on contended locks.

| Cause | Fix |
| --- | --- |
| No proof started in the first 2.7 s of a period, while 30,000 requests were cancelled and 60,000 were queued | Each directory has a window of 512 proofs that wait for a first worker. The rest is a list, which is checked for announced copies four times a second. Proofs now start after about 0.5 s |
| A full scan took 1.5 s in the middle of a backlog | While proofs are built and nothing is lost, a full scan waits for up to a period, so it runs in the idle end of one |
| By reading: during continuous proofs, an unchallenged hung file had one scan per period, which can miss a copy until after the deadline | Such scans are paced by their cost as all others are, and at most half a response window apart. The special case for challenges is gone |

**Tests.** `hung_directory_starts_one_window_and_the_proofs_of_copied_files`, `hung_file_causes_no_full_scan_while_proofs_are_being_built` (the former expected failure) and
`only_the_scan_for_hung_files_waits_for_proofs_and_never_for_a_whole_window`, which now allows half a window instead of a period. Planted bugs show that these and `pause_stops_proofs_and_no_other_job` can fail.

The test with 30,000 files and periods of 15 s passed both complete runs on 3 cores that it shared with compilers, at load averages of 60 to 400. The earlier code passed its one run that day too, at about 40, so the
evidence for the fix is the timeline, more than these counts. The script passes, with and without its control.

**It failed both later runs**, with 764 and 3,111 intact slots missed in periods 6 and 2. The whole test suite then ran on the same cores at normal priority, and took at least 45% of them in a sample just afterwards. The second run
had about 9 timeouts a second, and proved about 2,300 slots a second, which is too few for 30,000 in the usable part of a period. So what remains is probably the cost of the intact proofs themselves, about half of it in the validators. No control without hung files was run.

**Cost.** Where each directory has only a few files, all requests still start at once. Directories with a single file share a window.

**What failed.** The first version refilled the windows through the loop that yields after 16 tasks. On a busy runtime a yield takes several milliseconds, so the intact window ran empty, and the hung directory got 140 forks
a second. That is probably also why interleaving failed.

## A later measurement

On 3 cores of a machine with a load average of 85 to 155, the test with 30,000 files failed both runs, with 1,102 and 2,036 intact slots missed in periods 5 and 3. Compilers took up to a fifth of those cores, and the test's own processes
about 39 of a period's 45 core-seconds, 12 of them in the daemon's main process. A build from before that day's changes to the scheduler passed the 7 periods for which it ran, with the same CPU time, and finished each after 12.6 to 13.8 s of 15. These runs are too few to tell the builds apart.

No fix was tried, because the rest is the cost of the intact proofs. `hung_directory_costs_no_other_slot_when_proofs_need_most_of_the_cpu_time` has the same rate with 6,000 files, and is allowed to fail.
