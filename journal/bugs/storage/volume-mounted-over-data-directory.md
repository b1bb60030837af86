# A volume that was mounted late was overwritten

**How it showed.** A model that had written none of the product started a validator before its volume was mounted. The node took the empty mount
point for a lost disk and recovered into it. When the mount arrived, the node went on writing by path: it replaced segments and snapshots of the
volume with files that had another checksum seed. The next start reported corruption and advised deleting the directory. Two such validators of four halt the chain.

**Cause.** `Directory` locked a descriptor, but opened, renamed and removed files by path.

| Option | Result |
| --- | --- |
| Compare the path's device and inode with the descriptor's before each operation | Leaves a race between the check and the write, and about 60 call sites, some inside redb |
| `openat` and its relatives everywhere, with `cap-std` | No race. Changes the signature of every function in the crate, and redb's repair and salvage paths, which take paths |
| Reach files below `/proc/self/fd/N` | **Chosen.** The kernel resolves that prefix from the descriptor, as `openat` does, so every library that takes a path is covered. It needs `/proc`, which the node already reads, and messages must translate the prefix back |

The descriptor alone would keep the node running on a hidden directory, whose data the next start does not find. So each batch of the log and of the
archive also begins with one `stat` of the configured path, and the node stops if that names another directory. That check may race, because no write depends on it for its target.

The blocks that the node signed from the hidden directory make the volume an old copy. The node detects that from its peers, as after a restored backup.

**Related fixes.**

- The corruption error now says to keep the directory under another name.
- `init` and `market` synced `..` unconditionally, which fails on squashfs and under mode 711. A parent on another file system or without read permission is now left alone. `syncfs` would need no parent, but waits for every dirty page of the volume.
- Key, genesis and registry files are synced together with their directory entries.

**Test.** `replaced_directory_stops_all_writes_and_stays_unchanged`. Before the fix it read the other directory's segment and reported corruption.
