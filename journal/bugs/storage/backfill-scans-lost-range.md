# A replaced disk probed a lost range at three checkpoints a second

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** With records between two lost ranges, a replaced disk was ready only after 199 s, which grew with the upper range.

**Cause.** The search scans downward one checkpoint at a time, and was never told `lost_history_ranges`.

**Fix.** A pass starts directly below each stated range, and a gap that is all lost gets one probe per turn. The same case now takes 6 s, in one local run.

**Test.** `search_starts_below_a_stated_range_and_leaves_a_lost_gap_after_one_probe`.
