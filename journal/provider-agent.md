# The provider daemon on 60,000 files

All figures are single runs with 4 local validators, real signatures and 60,000 files of 32 KiB, on a 32-core machine with a
load average of 50 to 200. CPU time and memory are more reliable than elapsed time.

## No state that needs recovery

The daemon stores no list of what it has proved: the certified status has that. So a restart, a missed period and a first start
are the same code path. The only stored data are receipts and Merkle trees, and the trees are never synced. Instead, the daemon
verifies its own evidence before sending it. A failure means that the tree or the file is damaged, and a rebuild tells which.

If the rebuilt root is wrong, the old tree stays. Otherwise one bad chunk would fail every proof, where the protocol fails only
those that sample it. A test checks the rate with 10% of chunks zeroed against 1 - 0.9^8 = 57%.

Under `token` the daemon samples the file too. A token needs no file, but sending one would hide the loss from the operator.

## Building trees

| File | Method | CPU time per GB |
| --- | --- | --- |
| 1.5 GB | BLAKE3 digest alone | 0.4 s |
| 1.5 GB | Bao tree in memory | 2.5 s |
| 3 GB | Bao tree, moved to a file at 128 MiB | 7.1 s, of which 4.5 in the kernel |

The Bao encoder seeks, reads and writes 64 bytes at a time, so trees are built in memory up to 128 MiB, eight at a time.
At 2.5 s per GB, 60,000 slots of 1.5 GB need 62 core-hours, which no first period can hold. That is why `provider index` can
store the trees while it computes the commitments.

## Threads: the worst gap

The first run at scale used 943 MB and 270 threads under `token`, against 486 MB under `merkle`, whose proofs are 350 times
larger. The SDK started one blocking thread per batch of 256 proofs. Under `merkle` its limit on pending evidence happened to
bound them. Two fixes were measured, with cached trees, `token`, and one challenge filed during the burst:

| Variant | Peak memory | Threads | All proofs confirmed | Response confirmed |
| --- | --- | --- | --- | --- |
| Unbounded | 582 MB | 251 | 2.0 s | 0.99 s |
| The runtime's blocking pool limited to 9 | 131 MB | 42 | 2.4 s | 1.55 s, with the last proof |
| A semaphore of 8 for proofs only | 142 MB | 45 | 2.6 s | 0.87 s |

The pool is first in, first out, so with it a response waits for every proof. That costs little here, but on a disk that needs
minutes for 480,000 random reads it would cost the challenge. The semaphore won and landed with 16 permits (4deea0f). The
original run now peaks at 170 to 186 MB. The losing variant was one builder option and was not committed.

## Other observations

- Under `merkle` a period takes 45 to 57 s with any variant: about 660 MB pass through one validator's blocks. The largest
  item in the daemon's profile is SHA-512 for the Ed25519 signatures (21%), then BLAKE3 (10%). Spreading proofs over
  several validators was not tried.
- With an empty slot directory (an unmounted disk), 30 s of retries wrote 66 log lines and took 12.5 CPU seconds. Of those, 7.3
  went away without `RUST_BACKTRACE=1`, which made every error capture a backtrace.
