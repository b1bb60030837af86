# The test censor exposed itself to the SDK

**Found by** a model that wrote none of the product, in its record of clients' requests.

**How it showed.** `proofledger-byzantine` answered a censored submission with an invalid certified receipt. The SDK avoids such a validator at once, so the censorship workloads exercised no timeout.

**Cause.** A router layer was meant to remove that receipt, but submissions skip the router. The layer had never run, and nothing tested it.

**Fix.** A test binary can send submissions through the router.

**Test.** `censor_gives_a_plain_receipt_and_no_invalid_certified_one` failed before the fix. `censors_get_no_honest_provider_slashed` still passes. The tester had also run 32% of censors behind a proxy
that hid them, with restarts and overload, and found no slash in three runs.

**Cost.** None in the product. Latencies that were measured with this censor are too low.
