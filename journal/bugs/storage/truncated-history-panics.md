# A truncated history panicked the start

**Found by** a model that wrote none of the product, in a review of the copying of intact records.

**How it showed.** With `history.redb` cut at a page boundary, 12 of 36 starts ended in an assertion of redb. The next start worked, but had copied no record.

**Cause.** The damaged file is opened without redb's integrity check, and redb shrank its allocator to the file's length, below allocated pages.

**Fix.** The file reports the length that its checksums show, so the missing pages are read errors.

**Test.** `truncation_at_any_page_is_repaired`. The original scenario now has 0 failures in 36 starts, like its control.

**Cost.** None. By reading, one start can still fail if the checksums are truncated too.
