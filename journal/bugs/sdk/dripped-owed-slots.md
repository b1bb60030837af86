# One validator dripped the list of owed slots, and the daemon proved nothing

**Found by** a model that wrote none of the product. The honest validators were down for 4 s while a daemon started. The fourth served one slot per page, 8 s per page, and 500 of 500 slots were
slashed in every period.

**Cause.** `fetch_series_from_any` tried each validator once, and then waited for the last attempt. Each page had a timeout, and the series had none.

**Fix.** `fetch_from_any` asks failed validators again for as long as a first attempt is open. Each attempt, with all its pages, gets three request timeouts plus a second per 4 KiB received.
Retries start only beside a first attempt or an arriving answer, and a validator gets three broken answers, so every call ends.

**Tests.** `endless_list_is_replaced_even_by_validators_that_failed_at_first`, and the seeded `arbitrary_answers_of_one_validator_cause_no_miss_no_endless_call_and_bounded_memory`.

**Script.** 0 of 500 missing in three periods. The control passes.

**Cost.** A link below 4 KiB/s cannot fetch a long answer.
