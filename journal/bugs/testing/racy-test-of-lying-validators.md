# The test of lying validators failed when period 1 ended

**Found by** a full CI run on a busy machine.

**How it showed.** `queries_print_the_truth` failed, because `history --limit 1` printed `More rows follow`.

**Cause.** The test, not the product. It took the answers for constant once no slot is owed, and so had to end within period 1, or 8 s. After that a history rightly has a second row.

**Fix.** The test brackets its queries between the certified period before them and the newest open period after them. The hint of `history` and the `period` of `provider list` must be true
for a period in that range. Every lie is tried again once period 1 has closed, when the hint is required.

**A weaker first fix** accepted the hint at any time, and compared no `period`.

**Cost.** The test lasts until period 1 has closed.
