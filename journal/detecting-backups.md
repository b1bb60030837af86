# Detecting a restored data directory

**Problem.** A quorum that started on backups of the current period, or on backups with their key records, certified a second history. [The `.period` record](bugs/recovery/simultaneous-backups-fork.md) revealed only earlier periods.
Any check must also never fire after a crash, a power loss or a remount, because all validators can meet those at once, and the chain would halt.

## A record of the log's position

| Option | Verdict |
| --- | --- |
| Sync a record per block | A second sync in each round |
| Sync a record per checkpoint | Needs a log sync before each vote, and still misses a promise |
| **Write the synced position after each sync, and never sync it** | Chosen. It follows the log, so any value that survives is a lower bound. It precedes the sync's completion, so it covers every block and promise that was sent |

The earlier entries assumed that a record must be durable before the signature. That holds for a statement that *nothing later* was signed, which `.period` is, but not for evidence that *something* was.
After a power loss the record can be as old as the kernel's writeback delay, about 30 s. A backup of those last seconds is then left to the stamp.

Such a write took 28 µs at the median and 66 µs at the 99th percentile, in a local loop on ext4 beside other load. Its effect on receipts was not measured. A volume of the key records that hangs now stops the log at once, instead of at the next period.

The first design named the directory by its checksum seed, and called any other directory stale. A start of all validators on empty mount points would then have overwritten the records, and the intact volumes would have looked stale.
It also needed a sync whenever the position went down. Ordering positions by generation, epoch, signing floor and offset needs neither, because a replaced directory always gets a higher floor. A directory without a floor writes no record.

## A stamp in the directory

Records that are restored too, or lost, reveal nothing. So the directory must show that it is a copy.

| Option | Verdict |
| --- | --- |
| Treat a missing record as a restore | Records on a tmpfs or in a container would halt the chain at a common reboot |
| The inode | It changes at a remount on FUSE and exFAT, and ext4 reuses it for the restored file |
| The change time | `chown -R`, which orchestrators run at each mount, changes it |
| The creation time of a fixed file | `rsync` skips an unchanged file, and `cp` keeps the creation time of an existing one |
| **The creation time of a file that is replaced every 2 s, on file systems that store it** | Chosen |

The stamp is synced before its rename, because with `data=writeback` a power loss could otherwise expose the contents of an earlier stamp.

A move looks exactly like a restore with records, so a moved validator now recovers for about 70 rounds. Where the others are no quorum, that would have needed `recover`. So a copy stores no mark in the log, and deleting the stamp declares a move.
Taking a new `address.json` as that declaration was rejected: an operator who restores a backup on a new machine writes one too.

## What remains, and why

An image that holds the data and the records, with their inodes, is bit for bit the state that a power cut at that moment leaves. A quorum of them, out of reach of all other validators, gets the same inputs as after a common power cut, which it must survive by itself. No rule can tell the two apart.

What can be done is to keep the first history. A validator used to install a snapshot of the second one, and found the broken link only in the backfill, when its own state was gone.

| Option | Verdict |
| --- | --- |
| Keep the old snapshot and log until the backfill links | The validator signs in the second history meanwhile, and pruning would need a second rule |
| Ask the API for the own checkpoint | Validators need not reach each other's APIs |
| **Ask the peers with the backfill's request, before the installation** | Chosen. Released validators answer it. It costs one round trip per installed snapshot |

More than 1/3 of stake, with the validator itself, must not contradict it. A second history needs more than 2/3, so the others cannot allow it, and faulty validators can neither block nor stop the node.
