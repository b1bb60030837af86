# Hung files: workers that can be killed

## Problem

3e8063d read files on threads of the daemon, and guarded them with [three schedulers](provider-disk-scheduler.md), a
[quarantine and probe processes](provider-hung-files.md). The guard itself lost 300 of 300 intact slots in two situations:

- On FUSE, a probe inherited the daemon's hung descriptors, and `execve` waited to close them.
- Under a limit of 100 tasks no probe could start, a failed probe counted as a success, and the hung files took every thread.

Both follow from one choice: the daemon could hang, so a second mechanism had to predict which reads would.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Threads alone, with a higher limit | Each hung file keeps a thread for the whole outage, so a task limit is a limit on hung files |
| One process per device, with threads | Intact files share a device with hung ones, so killing the process kills their reads too, including hashes that take minutes |
| Workers that only serve `read` | A `merkle` proof makes 182 reads, and each would be a round trip |
| One `exec` per worker | It closes inherited descriptors, which was the FUSE fault, and each hung file costs a program start |
| Killing a worker only when another job needs it | Requests then need a second signal that their file hangs, which is the hedging code again |
| **One job per process, forked by a launcher, killed at a timeout** | |

## Decision

The daemon opens no slot file. A launcher that starts first forks single-threaded workers. A timeout kills the worker and is an ordinary
error, so the request tries its next copy in the same loop that handles a missing file. That removed stall detection, quarantine, probes,
hedging and the tree excerpts.

A killed job is repeated with four times the timeout, in a lane with its own few workers. So a disk that takes seconds to spin up is still
read, and thousands of hung files delay a first attempt by one timeout at most. The queue still shares workers by directory, but the
accounting of charges is gone, because no worker is held for long.

A worker that cannot be killed remains a process. So a mount must leave four idle workers for each doubling of those that it holds, and
workers are forked on demand to satisfy that. When forks fail, a dead device stops short of the last ones.

## Size

The goal was at most half of 1,705 lines, which is 852. The same scope now has 851.

The count is `wc -l` of whole files that `cargo fmt` has formatted, with comments and imports and without test files. The rows have the
files that do the same work in each version.

| | 3e8063d | First version | 542dae3 | Now |
| --- | --- | --- | --- | --- |
| Scheduling, timeouts, processes and hedging | 1,084: `scheduler`, `queue`, `quarantine`, `io_timer`, `probe`, `hedging` | 685 | 546 | 559: `disk`, `queue`, `scheduler`, `worker` |
| A hung state directory | 193: `state_disk`, `state_lock`, `tree_excerpt` | 126 | 79 | 69: `state_disk`, `state_lock` |
| Summaries, and rebuilding trees | 297: `tree_summary`, `summary_cache` | 284 | 173 | 168: `summary`, `summaries` |
| Commands | 131: `batch` | 88 | 53 | 55: `walk` |
| `job_group`, `wire_path` | | 107 | 112 | |
| Total | 1,705 | 1,290 | 963 | 851 |

542dae3 reported 851 because it omitted the last row. Since then, groups of jobs were removed (58 lines), at [a price](#results). Of `wire_path`,
the workers' encoding is counted in `worker`, and the catalog's JSON encoding (16 lines) is back in `catalog`, where 3e8063d had it, uncounted. A job on the state
directory no longer returns its timeout, because the lease's next call does. The remainder is shorter signatures and one error type.

Both versions also have lines about hung files inside files with another job, which neither total includes. By reading, 3e8063d has about 75 in `prover`.
Now there are about 75 too: the warning in `prover` (30), the dispatch in `jobs` (18), the retries in `request` (20) and the wait for the lock in `lib` (7). With
them the ratio is 52%. The last two items replace code that the 1,705 included, and with only those the count is 878.

| Change from 82410fa to 542dae3 | What it replaced |
| --- | --- |
| The mount is the first component of a queue key, and one rule admits jobs | A fixed reserve, a token per mount, shrinking lanes, and a loop that polled for missing workers |
| The state directory is one path of the scheduler, with one long timeout | A second record of outages, a channel that announced their end, and three retry loops |
| A rebuild is a job on the state directory | Its own lease, outage check and error report |
| The queue stores only ranks, and has one update function | A second copy of each path, and five functions |
| A job fails with `io::Error`, and `sendfd` passes descriptors | An error type with its conversions, and control messages by hand |
| An opening merges its group level by level | A recursion that hashed the group again for each level |
| A walk returns directory entries | A second type with the same fields, and a second list of failures |

Two behaviors changed. A hung state directory now holds up proofs once, for an eighth of the response window, where it took 100 ms. Writes
are dropped during an outage, where they first waited for a quarter of the window.

Rejected on paper:

| Cut | What it costs |
| --- | --- |
| A flat queue by deadline | A slow or hung directory takes the workers of the intact ones |
| One `exec` or one fork per job | The daemon holds receipt files open, so a state directory that hangs on FUSE stops every `exec`. Without idle workers, nothing is left when forks fail |
| Read progress from `/proc/PID/io` instead of frames | Listing a slow directory looks like a hang, and not every kernel has that file |
| End an outage of the state directory by repeating its writes | One tree that hangs for good blocks those writes, so the outage never ends |
| Hash small files instead of reading their trees | A proof reads up to 256 KiB instead of 8 |

## Results

Single runs with 4 validators, on a machine with a load average above 100.

| Fault, with 300 hung and 300 intact files | Intact slots slashed per period, before | Now |
| --- | --- | --- |
| FUSE, reads and flushes never answered, one directory | 300 | 0 |
| Leases, a limit of 100 tasks | 300 | 0 |
| Leases, a limit of 40 tasks | not run | 0 |
| A dead FUSE mount inside the intact directory, a limit of 50 tasks | not run | 0 |

The price is a round trip per job, and the profile of `provider index` on small files was led by context switches. In 542dae3 the commands
sent 32 small files per job, and repeated them one by one only after a timeout. Single runs on 5 cores, with 60,000 files of 32 KiB under
`compact`:

| | One file per job (2240791) | 32 per job |
| --- | --- | --- |
| `index` without a state directory | 9.2 s | 2.7 s |
| `index --state-directory` | 13.7 s | 5.5 s |
| `scrub` | 13.8 s | 4.9 s |

The groups were removed again to meet the size limit. They saved about 70 µs per file, and hashing a file of 1.5 GB takes 2.8 s. In two alternating
runs of the `dev` build on 5 busy cores, `index` of those files takes 5.1 and 6.4 s instead of 1.5 s, and with a state directory 8.8 and 19.7 s instead of 4.6 and 4.8 s.

The daemon still makes two round trips per proof. For 60,000 files it takes 0.7 to 0.8 ms of CPU per proof, including the SDK, and 420 to
460 MiB with its 77 workers.

With 30,000 hung and 30,000 intact files under `merkle`, on 3 cores with 4 validators, no intact slot was missed in 20 periods of 40 s. With
periods of 20 s, 12,608 and 13,836 were missed in two runs: the cores were 89% busy, a third of that in the daemon and a fifth in starting and
killing workers. 3e8063d passed with periods of 15 s on 4 cores, so the same test now takes more CPU. How much of that is protocol version 3 was not measured.

Two later runs, the first of df55df4, missed none in 20 periods of 20 s. No change since then aimed at this, so the likely cause is a less busy machine. The profile of one period:

| Share of the 3 cores | |
| --- | --- |
| Idle | 27% |
| The daemon | About 25%. Signatures are its largest item outside the kernel |
| Forking workers, their page faults and their exits | 14% |
| The workers' jobs | 9% |
| The validators | About 25% |

Each hung file costs one fork per period. That is not optimized, because a device with 30,000 hung files has failed.

### The cost of one daemon

A thousand daemons must fit beside a benchmark. Private memory of the daemon and its workers under `compact`, one run each:

| | 10 slots | 1,000 slots |
| --- | --- | --- |
| Thirteen workers at the start (d333c95, release build) | 35 MiB, 15 processes | 208 MiB, 74 processes |
| Workers on demand | 40 MiB, 8 processes | 229 MiB, 76 processes |
| And no transparent huge pages | 11 to 13 MiB | 56 MiB |

Fewer workers were expected to save memory, and saved none, because only a worker that has run a job touches its heap. The allocator asks for
huge pages, so each then held 2 MiB. At rest a daemon took 1 to 2% of a core, which was [reduced later](provider-daemons.md).

`commitment` hashed its files one after another. On 3 cores, in parallel, three files of 1.5 GB take 4.0 s instead of 9.9 s, and 60,000 of
32 KiB take 2.6 s instead of 6.2 s (means of two alternating runs).

## What failed

- **A hung state disk stopped every proof.** One call per interval tests whether the outage has ended. It used its lane's timeout, which
  grew faster than the interval, so every retry was that test and none was skipped. The test now has a fixed timeout, and the interval
  counts from its end.
- **With 32 workers, 111 of 300 intact slots were missed** in one of three runs, at a load average of 138 on 22 cores. By reading, the
  retries of hung files held all 20 unreserved workers, so first attempts shared four, and an intact file that timed out once waited behind
  them. Retries now leave six more workers idle than first attempts do.
- **At a load average of 295, three fault runs lost 54 to 196 intact slots.** By reading, workers that only waited for a CPU timed out,
  and their jobs queued behind the retries of hung files. A timeout now also needs a worker that is not runnable and has sent nothing.
  All runs then passed, but at a load of about 170, so the cause is not confirmed at 295.
- The test of a slow directory requires that some slow files are missed. With 64 workers, 600 of them once fitted in the period, so it has 1,500.
- A job's error crosses the socket as text. The log's rate limit keyed on the outermost message, which now contained a temporary file's
  name, and a failed hash was not logged at all. One existing test found both.

- **The reserve of twelve workers had two faults**, both found by reading. It was forked before the daemon's own threads, so under a low
  task limit the daemon could exit with `EAGAIN`. And a dead mount that had used its tokens stayed first in the queue, where it blocked
  the others, because the queue compared directories and not mounts. Now no worker starts before the first job, and the first mount in
  the queue is the one that the rule admits soonest.
- **Two idle workers per doubling were too few.** A mount always gets its first four, so a second dead mount took the rest. The new test
  found that.
- **If only the trees hung, a restart hashed every large file**: 8, 8 and 1 of 8 slots were missed in three periods. The read of the tree
  used up the time for which a request waits, so the summary was skipped too. Now only the summary is waited for, and none is missed.
- **That correction had a race.** A summary was loaded only while a retry of the state directory was in progress. If that retry hung on a tree, the
  load after it was skipped. Loads now have a backoff of their own, which only their own timeout starts. Two tests of hung trees each failed in 3 of 4
  runs on a busy machine before, and in none of 8 after.

## Independent check

A model that had written none of this reviewed it.

**Size.** The counts of the first version were right to one line. They omit 107 lines that only worker processes need (`job_group`, `wire_path`), and
the retry loop in `request`, which took over from hedging. The check's corrections raised 795 to 811, and 1,160 to 1,183. It found no mechanism
that could go without losing a tested behavior. The crate without its test files grew from 4,632 to about 5,800 lines, with `compact` and the search for copies.

**Faults, found by reading.** Each now has a unit test.

- A request waited without a timeout for a killed worker to leave one copy of a file. If its other copy had timed out once too, as a disk
  does that spins up, that copy was not tried again. The wait now ends after a second if there is another copy, and the copy that has
  hung for the shortest time goes first.
- The launcher reaps dead workers, so the daemon could signal a process id that another process had taken. It now signals only while the
  worker's socket is open.
- The fork is sound in the launcher, which is a fresh single-threaded process. But `serve_workers` was a safe public function that only
  documented this condition. It now fails if the process has another thread.

**Changed tests.**

| Change | Judgement |
| --- | --- |
| 1,500 slow files instead of 600 | As strict: the intact files grew to 1,500 too, and the assertions are the same. The limit on the queue grows with the files |
| `scrub` gets `--slot-directory elsewhere` | Required, since `scrub` reads only its directories. Another test covers the omitted directory |
| Rewritten scheduler and slot-file tests | Two checks were lost, and are restored: only a long job hashes a large file, and a measured slow call lowers a file's rank. One hung file may now hold several workers until its first timeout, where it held one thread. The property test of damaged trees runs 32 cases instead of 256, over three schemes |

**Planted bugs.** Fifteen of the 17 were run, several per build, each against one test. Thirteen were caught, and two showed weaker tests:

- `deleted_tree_cache_stays_deleted`: the first search creates the directory. The test now deletes it a second time.
- `deadlines_do_not_reach_the_scheduler` survived. By reading, the 40 responses of `backlog_of_responses_delays_no_earlier_proof` queued
  for one thread per file, and now fit in 64 workers. A new test catches it: a response must count while 500 of 3,000 slow proofs are
  still queued. Its first version failed on correct code, because it waited for the challenge's verdict, which came only after the queue had drained.
