# Slashes could not be read on a slow downlink

**Found by** a model that wrote none of the product, after an outage of 60,000 slots, at 512 kbit/s.

**Symptom.** `history` failed, `explain` omitted the slash, and `slashes` printed nothing in 150 s. At 1,000 kbit/s they worked, but fetched 8 MB each.

**Cause.** A query lets at most two copies of its answer arrive at once. The reader of certified slashes ran eight queries at once, which starved each other until they timed out.

**Fix.** It fetches one page at a time.

**Test.** `pages_of_slashes_are_fetched_one_at_a_time`, which failed before the fix.

**Cost.** One round trip for each 10,000 slashes of a checkpoint, instead of one for 80,000.

**Script.** At 512 kbit/s each of the three commands succeeds after 134 s and 8.6 MB. The control takes 53 s.
