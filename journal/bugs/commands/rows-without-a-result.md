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

## Time and memory

Four validators and the command shared three cores. Release 0.4.0 is a release build, and the new binary an optimized debug build.

| Command | 0.4.0 | Now |
| --- | --- | --- |
| `assign`, 40,000 rows without identifiers, for 40,000 providers with 2 million slots | 28.0 s, 991 MiB | 23.4 s, 97 MiB |
| The same file again | 18.4 s, 1,002 MiB | 13.2 s, 137 MiB |
| `add-collateral`, 40,000 rows | 12.2 s | 9.0 s, and 0.5 s to repeat |
| `history`, 2,000 periods | 2.7 and 3.3 s | 2.1 and 2.3 s |

My first guess for the gigabyte was the 40,000 lists. Without the 2 million slots the old command took only 73 MiB: it kept every slot of every provider, once for each validator that it asked.
It now keeps only the slots that a row could match, and reads offers and accounts in pages instead of by provider. The remaining time is the listing of those slots, which only an index by content at the validators would save.

`history` spends 1.1 ms per period on its certificate. It now has 32 requests in flight instead of 8, each on its own task. The figure above also had the SDK's lock on verified certificates split into 16 shards,
without which verification stays serial. The validators left no core idle, so the gain from further cores is not measured. Batch verification would cut the CPU time itself, and was not tried.

## After a recovery

`recover` raises the sequence number by up to 2^32, so every earlier operation looked too old for validators to remember, and the journal would have reported discarded ones as applied. A deposit is now checked by its reference.
Another operation is resubmitted while fewer than 65,536 have followed the recovery. One that more than 65,536 operations had displaced before the recovery then passes for discarded, and is applied again if its named command is repeated.
