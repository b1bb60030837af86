# `submit_proofs` had no limit, and the SDK refused a status that the API serves

**Found in** the project's own records, by reading. No run had shown either.

**Cause.** Proofs for a period that is not open went into a queue without a bound. The limit of 16 MiB for all answers was below the API's 32 MiB for a certified status.

**Fix.** The queue holds 64 MiB, and further proofs get `Rejected` with `overloaded`. A certified status may have 33 MiB.

**Tests.** `proofs_for_a_later_period_are_refused_past_64_mib`, `each_kind_of_answer_has_a_limit_that_fits_it`.

**Cost.** None below the limits.
