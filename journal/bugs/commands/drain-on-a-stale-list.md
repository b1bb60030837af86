# `provider drain` passed on a stale list of slots

A model that wrote none of the product showed it on the real system. Only an isolated validator answered, the command exited with 0 after a warning,
and the guide's `&& rm -r` deleted an owed file.

**Cause.** A stale connection set the least round of the certificate to 0.

**Fix.** The command needs the read barrier, whatever its options, and a certificate from the barrier's round on. Other queries now fail in that
state too, unless `--allow-stale` is given; see [one way to read](../../one-way-to-read.md).

**Test.** `stale_answers::drain_uses_no_stale_list_of_slots`.

**Cost.** It does not work during a halt.
