# A pending offer with a wrong size hid the file of an owed slot

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** An offer had the commitment of an owed slot and a mistyped size. Once the file was renamed, its challenge and every later proof were slashed.

**Cause.** Missing content was keyed by commitment alone, and kept the size of the first request.

**Fix.** `prover/missing.rs` has an entry for each commitment, size and kind of request. Evidence for one removes only that one.

**Tests.** `offer_with_a_wrong_size_hides_no_owed_file`, and the seeded random operations. The script passes, with and without its control.

**Cost.** None.
