# A second recovery made validators forget the first cutoff

**Found by** a model that wrote none of the product, in a review of the [support of lost disks](restored-backups-skip-cutoff.md).

**How it showed.** After a second `recover` and a disk replacement, two of four validators stored only the second cutoff. A backup of the first abandoned history was then not stopped.

**Cause.** An empty disk has no commit, so it took the first cutoff for an unused proposal and replaced it. No validator adopted a cutoff older than its latest.

**Fix.** A validator also adopts an older cutoff, if more than 1/3 of stake has continued from it.

**Test.** `empty_disk_in_a_second_recovery_keeps_the_first_cutoff` fails without the fix. The original scenario passes, with and without its control.

**Cost.** None.
