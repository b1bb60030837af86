# The market key could fill every validator's state

**Found by** a model that wrote none of the product, by reading, and then on real processes. A `refund_slash` with an overflowing amount and a `reason` of 500 KiB got `limit_exceeded`, which uses the sequence number and retains the operation. The ledger retains 65,536, or 31 GiB.

**Cause.** The order of the checks decided what was retained, and the length came second. The authority's `set_withdrawn_total`, `set_authority` and `propose_committee` logged an oversized list in the same way.

**Fix.** `operation_sizes.rs` has every limit, in matches without a wildcard, so a new kind of operation cannot forget its own. Admission applies them first in every version, which protects version 5 while no validator is faulty. From version 6 on, the ledger ignores an oversized operation that is ordered nevertheless.

**What was nearly missed.** Admission lets a market operation pass unchecked if it follows an admitted one in the same request, because it can be judged only after that. A check in the ledger's query alone would have left that way open.

**Tests.** `crates/ledger/tests/ledger/operation_sizes.rs`, and `oversized_operation_is_refused_although_it_follows_an_admitted_one`.

**Cost.** An oversized operation of the authority now gets `invalid_length`, and leaves its sequence number unused. The largest retained operation has about 1 KB, so all take at most about 70 MB.
