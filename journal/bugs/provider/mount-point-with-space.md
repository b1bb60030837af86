# A space in a mount point let a hung disk take an intact one's workers

**Found by** a model that wrote none of the product, with two disks at `Disk 1` and `Disk 2`.

**Cause.** The kernel writes a space as `\040`, which the `procfs` crate does not decode. No path matched such a mount point, so both disks counted as their parent mount. One name that was not UTF-8,
anywhere on the machine, made the crate refuse the whole table, with the same effect.

**Fix.** The daemon parses the two fields that it needs as bytes. No other code reads the table.

**Test.** `mount_points_with_escapes_or_invalid_utf8_are_told_apart`. The finder's script misses no slot of the intact disk in eight periods, in both variants.
