# One damaged page discarded a whole history

**Found by** the project's own records.

**How it showed.** A validator replaced a damaged database with an empty one. Damage to any one page at each validator thus lost every verdict.

**Cause.** redb can panic on a damaged page, and refuses all reads after a failed one, so nothing was read from the renamed file.

**Fix.** The page checksums are kept under another name. The renamed file is opened through them, with its writes held in memory, and is opened again after each failed read. Every record that reads and verifies is copied, with its certificate, timing and customers.

**Test.** `damaged_page_costs_only_the_records_that_need_it`. The other damage tests now follow a page's cursor into the gap, because a list can be partly present.

**Cost.** The start after damage takes as long as rewriting the history. Nothing is copied without checksums, or if a root page is damaged.

**Attempts and wrong guesses.** Two related losses stay open, as expected failures. Deleting every disk before its backfill has ended loses the verdicts, and no program can prevent that: `verdicts_survive_disk_replacements_that_do_not_wait_for_the_backfill`. No certificate covers the customers of challenges, so a backfill would need a new message and the agreement of 1/3 of stake, which was not attempted: `backfill_restores_the_customers_of_challenges`.
