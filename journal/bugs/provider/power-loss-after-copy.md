# A power loss soon after the start on a copied directory corrupted it

**Found by** a model that wrote none of the product, on ext4 with `EXT4_IOC_SHUTDOWN`.

**How it showed.** A data directory was moved with `cp -a`. The node became ready and signed, and the power failed 3 s later. The next start reported `identity` as corrupt, so the operator had to discard blocks and promises that had been synced.

**Cause.** A start synced only the files that it writes. It took the others for durable, which a copy is not until the kernel's writeback.

**Fix.** Opening a directory syncs every data file and the identity, as part of the fix for a [failed sync](../storage/restart-after-failed-sync.md). `syncfs` would also wait for other programs' data.

**Test.** `every_file_is_read_from_the_disk_after_a_restart`, which failed first: the kernel drops only clean pages. The finder's script passes, with and without its control.

**Cost.** One sync per file at each start.
