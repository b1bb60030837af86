# One loss destroyed all summaries of a tuple tree, and left the file

**Found by** the review of [short proofs](../../review-short-proofs.md#a-hard-disk-and-2-gib), for read-only slot directories. The provider is then slashed until it has built its trees again: a modeled 7.4 hours for 75 GB.

**Cause.** Trees were a cache: unsynced, written after the acceptance, and copied to a slot directory if that happened to work. The known issue said that two losses were needed. That was wrong in five ways:

| Layout or step | The single loss |
| --- | --- |
| Data disks mounted below `/srv/slots`, or linked from it, and the state in `/var/lib`, as the systemd units suggest | The system disk, which held the tree, the summary and the copy |
| No writable slot directory | The state directory |
| A slot of genesis before its first proof | The state directory; without `--state-directory`, `index` discarded the tree |
| A drained directory | The state directory, because the copies were deleted with the old disk |
| A power loss just after an acceptance | The page cache |

**Options.**

| Option | Verdict |
| --- | --- |
| An extended attribute or a trailer of the file | A summary has up to 74 KB, ext4 allows 4 KB, and files are the customers' and often read-only |
| One summary file beside each file | A rename leaves it behind, and the operator's directories fill with files |
| A copy in every slot directory | 36 disks need 36 syncs per file, and the first layout above still has one slot directory |
| Always two devices | It refuses a provider with one disk, for which nothing is gained: that loss takes the file too |
| **The file's own device, or any two**, and never the state directory alone | Chosen. One rule, `Protection`, serves the daemon, `index` and `drain` |

**Fix.** See [tuple summaries](../../../docs/design/provider-disks.md#tuple-summaries). Storing the summary on the data disk was half of the work. With the catalog lost too, the search hashed each file to learn which slot it held,
so it now takes the fingerprints from the directories above a file first. A stored summary is not rewritten with equal bytes any more, because that rename would have replaced a synced file by an unsynced one.

**Tests.** `prover::tests::protection` and `provider::tuples`. Before the fix, the first layout and a move each cost 25 passes over the file, and now none. `summary_counts_as_protected_exactly_if_it_survives_every_single_loss` tries all 256 placements.
No test cuts the power, so the syncs were checked by reading only.

**Cost.** Each tuple slot adds two jobs and four `fsync` calls on clean inodes per period, in the background. A provider with no writable slot directory can accept no tuple slot.
