# The test of lying validators failed when period 1 ended

**Found by** a full CI run on a busy machine.

**How it showed.** `queries_print_the_truth` failed, because `history --limit 1` printed `More rows follow`.

**Cause.** The test, not the product. It took the answers for constant once no slot is owed, and so had to end within period 1, or 8 s. After that a history rightly has a second row.

**Fix.** The test accepts that one line from `history`. Pauses of up to 12 s between its steps then showed a second dependence, the `period` of `provider list`, which it no longer compares. All other fields and warnings still count.

**Cost.** A false `period` in `provider list` would go unnoticed.
