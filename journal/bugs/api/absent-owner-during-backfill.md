# During a backfill, two queries answered with a null provider or customer

A model that wrote none of the product showed it on the real system. `/v1/unowned-slots` and `/v1/slots/N/history` gave unmarked answers like those
for a slot that nobody ever owed or stored.

**Cause.** Both treated what a gap hides as absent, and a test asserted that.

**Fix.** Both fail with `history_incomplete`.

**Test.** The storage test of states across a gap, which now expects the error.

**Cost.** With a range that is lost for good, those pages fail for good.
