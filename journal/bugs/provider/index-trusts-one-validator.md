# One validator could falsify `provider index`

**Found by** a model that wrote none of the product, with a rewriting proxy.

**How it showed.** One validator of four reported version 3, the scheme `merkle` or an invented offer. `index` then printed an unkeyed or a `merkle` commitment, or omitted a file, with exit code 0.

**Cause.** The other queries had moved to answers that more than 1/3 of stake confirms. This command was not counted as a query, and still used one validator's status and lists.

**Fix.** It confirms the status, the provider's commitments, and which files have a slot.

**Test.** `index_prints_the_commitments_of_the_true_scheme_and_version`, which failed first. The finder's script passes, with and without its control.

**Cost.** The lists come from more than 1/3 of stake instead of one validator. With 10 validators, 3,000 slots and 1 Mbit/s, another model measured 88 s instead of 18.
On such a link every confirmed list adds a validator each 500 ms, because the commands cannot see whether an answer is arriving. At 256 kbit/s with 16 validators that gave a false warning. It is open, and has no test.
