# `scrub` accepted a digest as the commitment of a `compact` slot

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** A `compact` genesis had rows from `index --proof-scheme merkle`. Every slot was slashed, and `scrub` called all intact.

**Cause.** It put the digest and the commitment of each file into one set.

**Fix.** Each is compared only with slots of its own scheme. The report names the file whose digest the slot has.

**Tests.** `scrub_reports_a_compact_slot_with_a_merkle_commitment`. The script passes, with and without its control.

**Cost.** None.
