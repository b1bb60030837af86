# A moved file whose name was another slot's number was never searched

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** Files named 1 to 8 had the slots 0 to 7. After their directory was renamed, a challenge was slashed, under `compact` only.

**Cause.** A file was presumed to serve the slot of its name unless that slot had another file. The lookup used the `merkle` key for every scheme, and full scans skipped files without a record.

**Fix.** The lookup uses both keys. More importantly, a full scan skips no file, so a wrong presumption costs a second.

**Tests.** `moved_file_that_is_named_by_another_slot_is_found`, and the seeded random operations. The script passes, with and without its control.

**Cost.** None.
