# One transient I/O error made a repair drop every intact record

**Found by** a model that wrote none of the product, which failed single system calls with `strace`.

**How it showed.** A history with one flipped bit came out of its repair without 60 of 60 checkpoints instead of 9, after one failed `openat`. One failed `read` did that to an intact history without checksums.
The checksums were then deleted, so no later start repeated the copy.

**Cause.** The salvage took every error of its source for damage, and the check took a single `EIO` for a bad sector.

**Fix.** A source that cannot be opened fails the start, and the next one repeats the copy. Every read of the history is tried three times, and only an `EIO` that persists is damage.

**Test.** The second half of `interrupted_salvage_is_repeated`, which failed first, and `only_a_persistent_read_error_is_damage`. The finder's script passes in both variants, and with its control.

**Cost.** A bad sector is read three times.
