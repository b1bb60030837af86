# A script once found no cutoff file after a recovery

**Found by** a model that wrote none of the product. Its script asserts that the survivor has `0000000000.cutoffs` as soon as all validators are ready. It failed once, and had only been rerun.

**How it showed.** With four networks on three cores, the file was missing in 4 of 48 recoveries, and existed 50 to 100 ms later in each. The log of such a run shows the adoption before the others resume. With the survivor's syncs delayed by 150 ms, it was missing in 2 of 3.

**Cause.** The script's assertion is too early. A survivor is ready before the agreement. It reports an adoption at once, and its log thread stores the file afterwards.

**Why the product is unchanged.** The log thread syncs the file before any later block, and before it removes a plan. So no disk holds a block under a cutoff that it lacks. A survivor that is killed in between is in the state of one that was down,
and learns the cutoff from the first message of each peer. In the one run that killed it in that state, it had the file again 0.2 s after its restart.

**Test.** `replaced_disk_learns_the_cutoff_from_its_peers` covers that path.
