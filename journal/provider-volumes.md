# Volumes, one search and `provider drain`

## Problem

One pool of [workers](provider-workers.md) served all disks, and inferred which had failed. Each fault had added a rule: a reserve per doubling, a reserve for retries, a spare lane, parked
leases, permits to overtake, promotion of retries, timeouts that counted as workers, and three limits on urgent reads in the search. These faults remained:

- Under 80 tasks, four files that hung for good made their mount count as dead, so responses waited behind proofs. A burst of challenges exceeded the four permits.
- A dead disk below a union mount blocked the retries of the other.
- The search had a task for each entry: one lost file beside 400,000 others took 1.3 GiB.
- Copies with new names were read only after the proofs of their directory, and an operator could not know when deleting the originals was safe.

## Shares

The plan was a fixed share of the task limit for each volume. The question was how to know that limit.

| Option | Result |
| --- | --- |
| Read `RLIMIT_NPROC` and `pids.max` | Other processes count against both, and a parent cgroup may be invisible |
| Learn it from the first failed fork | By then a dead disk may hold every task |
| Fork every share at the start | A thousand small daemons would have 160 processes each |
| Keep all volumes' pools equal | One dead disk with 300 stuck workers beside 35 others needs 10,800 processes |
| Shares for each class of each volume | Under 30 tasks a class has 3 workers, so three hung files stop all proofs |
| **A volume takes its n-th worker only while idle ones cover min(n, share) of every other** | No detection. Idle processes are at most the sum of the shares |

The classes of one volume use the same idea: a job leaves one worker for each class that has none. The first version of that rule was symmetric, and on paper it deadlocked: with two workers left, each class
had to leave both. So the last worker goes to responses, and the one before it to first retries.

A proof used to read its tree with the slot's worker, so a dead state disk took workers of every volume. The tree is now read on the state volume, which returns the bytes that the sample needs.

**Deviations from the plan.** It allowed one unkillable worker per path and no probes. A FUSE server that loses one request would then lose that file for good, so probes stay, but need six spare workers.
It also had one class for all retries. There a hung file with a timeout of 100 s would delay a healthy file's second attempt, so each count of timeouts has its own lane. Promotion is replaced by a credit: each successful retry adds two workers.

**What failed.** With only those rules, the retries of hung files made 43 forks a second, and their first attempts up to 640. The old scheduler kept both below 25 while another directory had a backlog,
for [a measured reason](bugs/provider/hung-files-drain-the-workers.md). Two conditions restore that bound.

| Workers for the proofs of an intact volume beside a dead one, simulated | 30 tasks | 80 | 160 |
| --- | --- | --- | --- |
| `hung_volume_delays_no_other_volume` asserts at least | 5 | 14 | 14 |

## Proofs and the search

Proofs wait in plain lists, and 64 per volume run. A proof keeps its worker until the session has room, which bounds the evidence without parked leases, because responses have other workers.
A request now runs its copies side by side instead of polling which mount is starved. The search has queues by rank and its own workers, so "urgent" scans and their limits are gone.

**Cost.** While a file is lost, the search takes up to a fifth of its volume's workers during proofs, where it used to wait for them. A slow subdirectory gets an equal part of the window, where the old queue
shared workers at every depth.

## Results

Single runs on 3 cores of a busy machine, shared with 4 validators. The earlier figures are of the release build of 0.4.0, and the later ones of a build at optimization level 1, so the times are not comparable.

| | Before | After |
| --- | --- | --- |
| Peak memory with one lost file beside 400,000 others | 1.3 GiB | 264 MiB |
| Intact slots missed beside a dead FUSE mount in 8 periods, at 30, 80 and 160 tasks | Not run | 0, 0, 0 |
| 40,000 files of 4 KiB: time until all are proved, CPU time, processes | 11.7 s, 15.8 s, 93 | 13.2 s, 19.2 s, 104 |
| Processes with 3 slots, and with 10 | 7, 17 | 13, 19 |
| 30,000 hung and 30,000 intact files, periods of 15 s | Slots missed in periods 5 and 3 | None missed in 13 periods, then 5,795 at a load average above 200 |

**The code did not shrink much.** The goal was far below the 4,075 lines of the prover and the scheduler, and they have about 4,000. The scheduler's rules and the urgent scans went, but the
queues of the search, the count of copies and the second name of trees came. What remains is mostly the fallbacks of trees and the rehashing of doubtful files, each of which has a fault test.

## Drain

N anonymous copies of one size need N reads, whatever the daemon does. So `provider drain` makes those reads before the originals go. It also needs the files of pending offers, because the daemon can accept one
between the check and the deletion.

Hard links into a content-addressed store would have made the originals irrelevant, and were rejected: deleting a file would erase nothing, `cp` over the original rewrites the link, and exFAT, rclone and read-only mounts cannot link.

## What cannot be fixed

| Limit | Argument | Test of the bound |
| --- | --- | --- |
| With no stored tree, a file is read in full | An opening has the hashes of its siblings, which depend on every other byte | `file_without_any_stored_tree_is_hashed_at_most_once` |
| Proofs need CPU time | Only a call shows that a file hangs, and ending it costs a process | `hung_files_cost_one_fork_each_and_then_at_most_50_a_second` |
| With no writable disk, receipts are lost beyond 64 MiB | Validators' signatures cannot be recomputed | `without_any_disk_64_mib_of_unconfirmed_receipts_are_kept_and_the_rest_are_counted` |
| A volume with more dead files than workers fails | Only a call shows which files are dead, and it never returns its task | `response_that_times_out_once_is_repeated_beside_a_dead_disk_in_its_volume` |
