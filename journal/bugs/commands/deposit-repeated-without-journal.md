# A deposit file that was repeated without the journal paid twice

**Found by** a model that wrote none of the product, after the [journal](resume-deposits-twice.md) had made resuming safe on one machine.

**How it showed.** The same `market add-collateral --from-csv`, with another `--journal-directory`, paid every row again. Two equal deposits from two machines at once both reported success, and one was paid.

**Cause.** A deposit had no identity except its sequence number, and only the journal tied a row to that.

**Fix.** In protocol version 4 a deposit has a reference, which the ledger credits once among its last 524,288 deposits. `market` derives it from the row, its position, and `--idempotency-key` or else the file's digest.
A single deposit without a name gets a random one. A row that is answered `duplicate_deposit` counts as applied, and a file of only such rows is refused as the journal would refuse it.

**Test.** `market::resume::deposits_are_paid_once_without_their_journal`.

**Second fix.** References first lived in the list of the last 65,536 operations, so one large `assign` file between two runs erased them, and so did the repetitions of a
large deposit file. They now have their own queue, which only a credited deposit advances. That replaced the renewal of a reference by its duplicates.
`market::reference_outlasts_the_retained_operations_also_after_a_snapshot` shows it. The queue holds hashes and not prefixes, because a signer may number its references.

**Cost.** 32 bytes per deposit, and up to 8 MiB per snapshot. A repeated row uses a sequence number.

**Superseded** by [the identity of a deposit](../../deposit-identity.md). This design forgot a reference after 524,288 deposits, and took an edited file for another one.

**Rejected.** Numbering equal rows, in place of their position, would survive a deleted row. But correcting a rejected row to equal a later, applied one would then pay nothing. A hash chain over the earlier rows
would survive later edits, but two months' files that start alike would share references. Refusing every file when the journal lacks some sequence numbers would break each script after a deposit by the SDK.
