# A restart deleted the tree of an accepted offer

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** The file of an accepted offer was renamed, and the daemon restarted. It deleted the tree and the summary, and the first challenge came before the hash had finished.

**Cause.** The cleanup kept only what was owed in the open period, or still at its cataloged path. By reading, it also deleted by a list of owed slots that could be many periods old, if it had waited for a hung file.

**Fix.** `ProviderNeeds` takes the owed, offered and challenged slots from one certificate, for the cleanup and for `scrub`. The cleanup fetches it last, only when it has something to remove, and removes nothing without a current answer.

**Tests.** `accepted_offer_keeps_its_tree_and_is_scrubbed` and `tree_is_removed_only_when_its_content_is_neither_needed_nor_stored`. The script passes, with and without its control.

A mount that appears after the start is the same case, because the cleanup no longer depends on the file of a needed slot.

**Cost.** One query in a period in which a tree may be obsolete.

**Also fixed.** The index of a `compact` file above 128 GB exceeded the write queue, and was never stored. It is now rebuilt by a worker, as a Bao tree is (`compact_index_that_exceeds_the_write_queue_is_stored`).
