# The identity of a deposit

**Problem.** A model that wrote none of the product appended a row to a deposit file and ran the command again. Every earlier row was paid a second time, with exit code 0: 2,000,005 for payments of 1,000,005.
Reordering a named file without the journal did the same. Three earlier fixes ([the journal](bugs/commands/resume-deposits-twice.md), [references](bugs/commands/deposit-repeated-without-journal.md) and their own queue) had each identified
the *file*: by digest, by path, by its rows, and by the position of a row. No such rule can work, because `0,100` twice is either one payment repeated or two payments.

**Decision.** The user states the identity, and the ledger alone remembers it.

- A `deposit_reference` is the identity. Without one, a name plus the row's content plus the count of equal rows above it is. With neither, the file is refused.
- Protocol version 5 never evicts a reference. It stores 16 bytes for it and 8 for provider and amount, which turns a corrected amount into `conflicting_deposit` and not into a silent no-op.
- `market` asks `GET /v1/deposits` which rows are credited, with agreement of more than 1/3 of stake, and signs only the others. So the whole file is checked first, and a repeated row uses no sequence number.
  The ledger's own check covers the race between two machines.

A lookup is as long as the operation. With 16 concurrent lookups, the test of a 200 kbit/s uplink failed, because the answers came too late to agree. They now use the adaptive window of the submissions.

That deleted the matching of deposit files by digest, path and position, the refusal of repeated files, and the count of duplicates in the journal.

| Option | Why not |
| --- | --- |
| Compare a file with the journal's copy of its rows | Lost with the journal, and still a guess for two months' equal files |
| Submit every row and let the ledger reject the duplicates, as version 4 did | A conflict shows only in mid-file. A running file of n rows uses n sequence numbers per append, which flushes the retained results. The references of version 4 need a lookup anyway |
| Evict after a larger count | Moves the double payment to a later day. A refusal at 2^24 references (384 MiB of snapshot) is visible |
| Convert version 4's references at the migration, with a marker for unknown terms | Leaving their queue frozen beside the new list needs no conversion at all |
| Return the stored hash of the terms from the API | Makes a snapshot detail a client format. The request carries provider and amount instead |

An earlier entry rejected numbering equal rows, because "correcting a rejected row to equal a later, applied one would pay nothing". That was wrong: the corrected row takes number 0, which is credited,
and the later one takes number 1, which is paid. The references of a named file are a function of its multiset of rows.

## What a name cannot do

Under a name, changing `0,100` to `0,150` equals deleting one payment and adding another. The journal keeps one number per name, the count of credited rows, and refuses new rows while the file has fewer credited ones.
That also catches a name that is reused for another month, and references that are added to credited rows. After `recover` the count is too high, so it is ignored if the ledger lacks the name's last deposit.
Without the journal the correction is paid. Only references are exact.

## Spreadsheets

A reference that changes on saving is paid twice, so each rewriting either maps to the same reference or is refused.

| Rewriting | Rule |
| --- | --- |
| `000123` to `123`, padding, case, `'123`, `="123"` | Same reference. Two spellings in one file are refused, since they may be two payments |
| `1200000000000001` to `1.2E+15` or `1200000000000000` | The result is refused. Refusing every long number would exclude most bank identifiers |
| `12E3` to `12000`, `1,234` to `1234`, `2027-01` to `Jan-27` | The source is refused, because the result can be a valid reference, or depends on the locale |
| Another encoding, composed accents | Only ASCII is accepted |

Folding case can merge two identifiers of a case-sensitive system. With other terms that is a conflict, and with equal ones the row shows as `applied_earlier`. That error is visible and can be paid afterwards, whereas no operation takes a deposit back.

## Files from earlier releases

A named row whose version 4 reference is credited is skipped. For a file without a name my first plan was to skip too, but release 0.4.0 documented a new name as the way to pay an equal file again,
so skipping would lose those payments for ever. Such rows are refused, with the `--first-row` that skips them. The same holds for rows that only an old journal knows, from versions 1 to 3.

**Tests.** `market::payments::*`, the unit tests of `reference.rs`, and `market::reference_is_never_evicted` in the ledger.
