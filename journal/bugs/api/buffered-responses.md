# One validator grew a daemon to 2 GiB in 4 s

**Found by** a model that wrote none of the product. The validator streamed invented challenges, and answered each response with 16 MiB that it never ended.

**Cause.** Every request could buffer 16 MiB, 256 could be open per lane, and nothing bounded the sum.

**Fix.** `response_limits.rs` gives each kind of answer a limit; that of a submission follows from the request. All bodies above 2 KiB share 128 MiB. A full budget evicts from the validator that holds the most,
because refusing the answer that grows next would let a liar keep the budget and fail the honest ones. Frames are copied, since a short one keeps a whole read buffer alive.

**Tests.** `each_kind_of_answer_has_a_limit_that_fits_it`, `full_budget_evicts_from_the_validator_that_holds_the_most`.

**Script.** Resident memory went from 26 to 28 MiB in 90 s. The control passes.

**Cost.** One more copy of each body.
