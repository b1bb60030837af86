# A review of deposits, volumes and `drain`

A model that wrote none of this code read it, ran it as a user on real processes with real mounts, and compared the daemon with release 0.4.0.
Every run is a single one, with 4 validators on 3 cores of a machine whose load average was 200 to 400.

## Deposits

| Edit of a credited file | Before | Now |
| --- | --- | --- |
| A named file gets references, and is run without the name | Paid twice, even with the journal | Refused. The journal has the name of that path, and the ledger has the rows under that name |
| The same with the name, but without the journal | Paid twice | Refused, by the ledger's data alone |
| A named file loses its references, as through a misspelled header | Paid twice, even with the journal, which dropped the name of such a file | Refused by the journal |
| A named file of release 0.4.0 is reordered, without the journal | Paid twice | Refused |
| `Mai-27`, which a German spreadsheet saves as `Mai 27` | Two references (found by reading) | Both refused, in seven languages |
| An amount is corrected in a named file, without the journal | A new payment | The same. It is a stated bound with a test |

A reference of release 0.4.0 hashes the name, the index and the row. Asking for every row at every index is quadratic. But that release credited consecutive rows, so any reordering puts
some row of the file at the first index that does not match, and one lookup per distinct row finds it. Deleted rows need further indexes, which get 1,024 lookups in total.

The ledger cannot detect a corrected amount, because it stores only hashes of rows that the file no longer has. Two designs would make it: a deposit of 0 per row with the reference (name, ordinal), which doubles
the operations and the references; or up to 24 such deposits per command, for the binary prefixes of the count. Neither is atomic with the payments, and references already are exact, so neither was built.

No fault appeared in files of 5,000 rows, with references or a name, under six rounds of two concurrent commands that were killed in mid-file, on three journals.
Nor in files that the real release 0.4.0 credited before a real `migrate`, with and without its journal (run after the fixes only).

`copy_number` counts the slots that the provider has now. After a release, repeating the row of copy 2 therefore makes a new offer, and that of copy 1 names the other customer's slot. The manual now says so.

## `drain`

It exited with 0 in five of ten layouts although the directory was needed: mergerfs, overlayfs with `xino=on`, a bind mount of a hidden subdirectory, the new disk mounted on a hidden subdirectory, and a state directory
bound from inside. It had listed the drained directory with the daemon's walk, which skips names and follows links, and compared inodes, which a union changes. It now lists what `rm -r` would.
On a FUSE or overlay mount of another device, an equal size, mtime and ctime count as the same file. Applying that rule to every file system would refuse each `cp -p` between two exFAT disks, which have no ctime.

It also read a fresh copy from dirty pages, so a power loss after the deletion could lose both. It now syncs each file first. No test covers that call.

## Slow and dead files within one volume

One FUSE mount has 72 intact files in one directory, beside the faulty ones. A period takes 15 s, and a response window 9 s.

| Fault | Intact slots or challenges missed: 0.4.0 | Volumes | Now |
| --- | --- | --- | --- |
| 600 files that take 1.5 s, in 60 directories | 0 proofs, 1 of 15 challenges | 0 | not run |
| 1,200 such files in 200 directories | 0 proofs, 1 of 15 challenges | **72 in each period** | 0 |
| 540 challenges in 15 s to files that take 3 s | 0 of 60 | **25 of 60** | 0 of 60 |
| 100 dead files, or 1,200 in 200 directories, without a task limit | 0 | 0 | not run |
| 100 dead files, 80 tasks | 72 | 72 | not run |
| 10 dead files, 30 tasks | 0 | **72** | 0 |
| The same, with the mount point as the slot directory | not run | 0 | not run |
| A dead mount beside 24 intact ones, 30 tasks | 0 | 0 | not run |

**Proofs.** The window of 64 went to the directory with the fewest running proofs, and ties went by name. With more than 64 slow directories, one that sorted later never won. The backlog is a tree again.
My first tie-break was the total time that a directory had used. That is fair, and so gave an intact directory beside 1,000 slow siblings a thousandth of the time: 32 s for 3,000 proofs of 1 ms. The duration of the last request takes 3 s.

**Responses** went straight to a queue in deadline order. My first test showed nothing, because it challenged the intact files after the burst, whose expired requests then made room in time. They have to be interleaved.
Responses now pass through the same tree, with their own window. That gives up the deadline order between directories, as 0.4.0 did.

**The empty volume.** The slot directory above the mount is a volume too, and kept 7 of 18 workers. It now has no share while all of its known files are on mounts below it.
With 10 dead files under 30 tasks, two periods missed 0 and 72 intact proofs and 8 of 15 challenges before, and nothing after. The simulation survives 11 dead files, as with a single volume.

| Rejected rule (by reasoning, not measured) | Why |
| --- | --- |
| A share of 0 or 1 for every volume without files | Such a volume is also the spare disk on which the operator restores the dead one's files. It would drop from up to 16 workers to one for its proofs |
| A share of 3 | It still fails with 10 dead files |
| No share, but a slot volume may take three workers of the state directory | Two rules, and a dead mount would starve the search of intact ones after the catalog is lost |
| A volume has files once it has had a proof job | A hung file makes its request try the name of the slot in the slot directory, which is such a job. So only the catalog and a success count |

So an empty second slot directory or mount still keeps its share. Files that are restored beside a dead mount get one worker, and a second for responses, from the idle ones of the state directory.

A second model read `prover/admission.rs` and found no lost wake-up and no unbounded queue. The responses of one directory start in order of arrival. And a directory without requests is forgotten, so it counts as fastest:
a sustained overload that is spread over more than 32 sibling directories could delay an intact one with a backlog. That was not tested.

Ten kills of the daemon during 60 offers for 30 files left exactly the allowed slots and no slash, by default and with `--max-slots 12`.

## The replaced tests

- Each of the seven safety checks of `market` that was removed made its test fail: the kept references, the full list, the missing reference, the lacking row, the unnamed file of 0.4.0, the replaced journal and the adoption.
- The changes in `market/resume.rs` keep every balance. `edited_file_of_an_unfinished_named_command_needs_that_name` is covered by the refusal of files without an identity.
- The daemon's replacements were weaker in four points, which are asserted again: isolation at every depth, the fastest file first, the grouping of single files, and that grouping 50,000 proofs yields.
  The loss of the first hid the two bugs above.
- The expected failures that became bounds assert those bounds. `hung_files_cost_one_fork_each_and_then_at_most_50_a_second` counts forks, and no longer looks at the intact slots.
