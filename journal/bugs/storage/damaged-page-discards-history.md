# One damaged page discarded a whole history

**Found by** the project's own records.

**How it showed.** A validator replaced a damaged database with an empty one. Damage to any one page at each validator thus lost every verdict.

**Cause.** redb can panic on a damaged page, and refuses all reads after a failed one, so nothing was read from the renamed file.

**Fix.** The page checksums are kept under another name. The renamed file is opened through them, with its writes held in memory, and is opened again after each failed read. Every record that reads and verifies is copied, with its certificate, timing and customers.

**Test.** `damaged_page_costs_only_the_records_that_need_it`. A list can now be partly present, so the other damage tests check that its items are a prefix of the right ones, and that its cursor leads to an error. At first they discarded such a page unchecked, and counted a file that an earlier start had kept as a new repair.

**Cost.** The start after damage takes as long as rewriting the history. Nothing is copied without checksums, or if a root page is damaged.
