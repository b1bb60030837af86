# The daemon deferred its proofs for up to half a period

**Found by** a model that read the journal against the requirements. [An earlier entry](disk-slows-between-periods.md) had shown 108 slashes after a disk slowed, and had fixed only a disk that is slow at the opening.

**Cause.** [Spreading](../../proof-spreading.md) deferred the reads too. Every rule of it tried to predict the disk: a measurement of the previous period, a reserve of four times that, a trial of one slot in 16, and a memory of failures.

**Fix.** Proofs are built at the opening, and only their sending waits, so no prediction is needed and all four rules are deleted. The wait is what the market needs at the peak rate, and at most a twelfth of the period. A provider whose proofs exceed 8 MiB sends at once.
The first period after a start is now spread too, which it could not be without a measurement.

No status has the number of slots, and adding one needs a new format. The session uses the certified number of providers, at the required 133 a second, and its own highest slot identifier, which is a lower bound.
Multiplying its own slots by the providers also sums to the peak rate, but makes one large provider of a small market wait for minutes.

**Cost.** A market of the required size proves at its peak rate for five minutes instead of at a sixth of it for 30, and all disks read at the opening. A network that is sized below that peak is saturated for longer.

**Remains.** A machine that dies in those five minutes and stays down for the other 55 misses the period, where one that had proved at once would miss only the next. Any spreading has that, and without it a stampede refuses challenges.

**Tests.** `every_proof_is_built_at_the_opening_and_only_its_sending_waits` and the other tests of that file, which replace those of the deleted rules. They were written for the new rule, and were not run against the old one.
