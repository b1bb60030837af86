# Thousands of hung files, and proving without the state disk

Quarantine and probes were replaced by [worker processes](provider-workers.md), and summaries are now [stored](provider-copies.md).

## Hung files beside intact ones

Each hung call holds a thread, and only a call shows whether a file hangs. So any limit on threads is a limit on hung files.

| Option | Why not |
| --- | --- |
| More, smaller threads | Moves the limit to `vm.max_map_count` (about 16,000 Rust threads) or systemd's `TasksMax`, and keeps them for the whole outage |
| Interrupting the call with a signal | A hard NFS mount yields only to a fatal signal |
| All reads in child processes | Every proof pays for the messages, and ending one process ends the good reads in it too |

**Decision.** Reads stay in the daemon. Once a directory has 32 stalled tasks, a short-lived process reads each file first, and its exit
frees the hung threads. A new stall sends the directory's queue through the probes again, because files can hang after their probe.
If no probe can start, tasks run unprobed, as before.

Single runs of the optimized `dev` build, with 4 validators on 4 cores, `merkle`, files of 64 bytes in one directory, hung at random:

| Fault | Hung, intact | Intact proved | Daemon's threads | Peak memory |
| --- | --- | --- | --- | --- |
| Leases, before | 5,000, 5,000 | 1,028 after 15 s, with every thread hung | 1,040 | 587 MB |
| Leases | 5,000, 5,000 | all in 6.3 s | 119 | 243 MB |
| A FUSE server that never answers `open` | 5,000, 5,000 | all in 7.1 s | 114 | 227 MB |
| `LD_PRELOAD` | 30,000, 30,000 | all in 20 s | 125 | 458 MB |

A running probe adds 20 to 30 MB. The FUSE waits are not killable: 44 exited probes kept about 5,000 threads. The daemon looks each up in
`/proc` and does not probe its file again. No user-space design removes that cost, so it is limited to 8,192 threads.

A request used to live inside its hung task, so a copy served only a later request: one period to start the search, and one to use its
result. Attempts now share the request. A failed attempt ends it only if it was the last, or a missing copy would cancel a slow original for ever.

## The state disk

The Bao encoder seeks in its output, so above 2 GiB it wrote to the state disk inside the proof's task, and below that the tree was dropped
after each proof. Caching whole trees takes 94 MB per slot of 1.5 GB. One level of the tree takes 23 KB, and a proof then reads 16 MiB.
The price is a second read of a large unindexed file, in the background, to store its tree.

With one file of 2.5 GB and periods of 8 s, no proof was missing in the two periods after the state disk hung (no bytes hashed), or after the first proof
of a start on a hung or a full one (the file was hashed once). The daemon peaked at 50 MB.

## Found by reading the search

- A file named by an owed slot was presumed to hold it. With `part-N/0` in more than four directories the fifth was never hashed, and
  neither was a file named by a slot that was already proved.
- One wrong catalog record, from a single bad read, hid its file until the file changed.
- With a blocked standard error the daemon kept proving, but could not exit after an error, so no supervisor would restart it.
