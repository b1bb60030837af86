# A corrected row of a named deposit file was paid again

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** A row of 5,000 was corrected to 5,100, and 10,100 were credited. With the journal that took a further row whose reference was credited, and without it nothing.

**Cause.** The journal compared counts, and the ledger knew nothing about a name.

**Fix.** The journal records each credited reference, and markers in the ledger bound the count of a name's rows. See [the design](../../market-results.md).

**Test.** `row_with_a_credited_reference_does_not_hide_a_correction` and `edited_row_of_a_named_file_is_refused_without_the_journal`, which replaces a test that asserted the double payment.

**Cost.** One more commit for a named command that adds rows. A name that was interrupted before its markers, or that only earlier releases have used, still needs its journal.
