# Rows of `market` had no visible result

**Found by** models that wrote none of the product.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second customer's identical file got no slot, with exit code 0 | `provider index` listed the second copy, and `assign` took its row for a repetition of the first | The n-th copy has the n-th slot, and `index` prints `copy_number`. Each row's result names its slot |
| `move --from-csv` to the owner reported a pending acceptance, and warned of collateral | Both assumed that every move is an offer | The result comes from the list of offers. The warning first subtracts the slots that the provider has |
| `assign` took a size of 2^64 - 1 | No limit | 1 PiB, also in `genesis`. It is no ledger rule, because such an offer costs nobody anything |
| A named `assign` was refused after the scheme had changed | The row's digest covered the commitment that the network selected | It covers the one that the latest version selects, which keeps the digests of `compact` networks |
| Offers that nobody could accept after `adopt-compact` | `index --all` took the scheme of genesis, and a batch could commit after the switch | `--all` asks for the scheme too. After an adoption or without an answer, it prints every scheme's commitment. `assign` signs nothing in the last period, and cancels an interrupted batch whose commitments are outdated |
| Replacement rows of numbered files were refused | They had the identifiers of the old slots | `index` omits those, and `assign` ignores a used one in such a row |

**Rejected.**

- An option that gives every row a new slot: its repetition after a lost output would double them. `copy_number` needs no state.
- Indexing for every scheme whenever `--all` is given: it doubles the reads and trees on networks that never adopt `compact`.
- A failure for a row with an existing slot: repeating a file is the documented way to resume.
- Releasing the slots of a batch that crossed the adoption: a second batch, with its own interruptions, to save one period of waiting once per network.
- Listing unkeyed slots by their age: the ledger does not record the kind, and a migration keeps its period open, so the replacements that are assigned right after it would be listed too.
  `provider slots --unkeyed` compares commitments, which is exact.

**Tests.** `market::results::*`, `assignment_around_the_adoption_gets_the_commitment_of_its_scheme`, and `provider::schemes::*`.
