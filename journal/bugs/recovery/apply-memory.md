# `apply` held three copies of the log in memory

**Found by** a model that wrote none of the product, as a peak of 490 MB for 160 MB of log.

**Cause.** It held the bundle's bytes, the decoded bundle and the own log at once. `prepare` held the encoded bundle beside the log.

**Fix.** Records are hashed while they are encoded or decoded, and `apply` drops the bundle before it reads the own log. The file format is the same.

**What remains.** One copy of the log after the snapshot. Streaming it would need the commit rule and the choice of fragments to work from disk.

**Measured** locally, once each, with development builds, 46 MiB of log and 400,000 slots: the peak of `prepare` fell from 249 to 180 MiB, and that of `apply` from 247 to 212 MiB, in the same time.
The rest was not attributed, and includes two ledgers in `apply`. A log of gigabytes was not run, and no test bounds the memory.
