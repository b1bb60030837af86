# A gap that no peer could fill blocked all later ones

**Found by** a model that wrote none of the product.

**How it showed.** A validator never fetched four periods that all its peers served.

**Cause.** The backfill asked only for its first gap, and only in ranges of 32 checkpoints, which a peer refuses if it lacks one.

**Fix.** When every responsive peer has failed, the range shrinks to a single checkpoint, and then the next gap has its turn.

**Test.** `records_that_no_peer_holds_do_not_block_the_backfill_of_others`. The original scenario now passes, like its control.

**Cost.** None. Records below a range that nobody holds needed [another fix](lost-range-blocks-older-records.md).
