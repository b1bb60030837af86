# What decides the result of a market command

**Problem.** Models that wrote none of the product found deposits that were paid twice in five ways, lost operations that were reported as applied, and an unchanged `assign` file that billed a customer for a slot it had never ordered.
It was the fourth release with such bugs. The commands inferred what had happened from three sources, and each had a gap:

| Source | Gap |
| --- | --- |
| The validators' last 65,536 results | `sequence_used` also means "forgotten", and the distance to an operation says nothing across a recovery |
| Row positions and a hash chain in the journal | They covered only signed rows, and not existing slots or customers |
| The present slots | A move, a release or a new customer changes which row a slot seems to fulfill |

**Decision.** Three mechanisms replace them.

1. **The certified event log decides.** A request that validators do not confirm as a whole has its unused numbers cancelled, and its results are then read from the log. A resumed command no longer sends its old operations again,
   which deleted both rules for "is this batch mine" and the retention arithmetic. Operations are in ascending order among the other events, so a search from the end in growing steps finds one. The same search gives the last operation that a recovery has kept.
2. **Each row has a record** under its content and its count of equal rows, with its slot, whether that has its customer, and the sequence number that the record depends on. A recovery is then a filter on records.
   They are in an append-only file per run, because the journal is replaced once per request, and two million records in it would be written 500 times.
3. **A stale plan is made again.** The command settles its batch and starts over with the same code as a repetition.

## The rest of a request whose first numbers are taken

The ledger applies operation n + 1 whoever has used n. So "nothing later in a stale plan applies" needs either a ledger rule or an argument for each kind of operation.

| Option | Result |
| --- | --- |
| Send the first operation alone | Rejected by reasoning: the same race recurs at the start of every later request |
| One operation per request | Exact, but two million slots would take two million commits |
| Bind each operation to the digest of its predecessor | Exact for every signer, and the right end state. It is a new signed format, and networks in version 5 would still need the rest of this table. Not built |
| A guard operation at the start of a request | The other command can take the guard's number too |
| **End each request of an `assign` file with another kind of operation** | Chosen. A creation names the next slot identifier, so it applies only while the sequence number minus the slot count is the planned one. Any other operation raises that difference for good |
| **Undo** | Chosen for the two values that depend on a read: a new slot's customer, and an unstated `extent_quota`. The log shows which values the rest of the request has overwritten |

Deposits and refunds are guarded by the ledger, and moves and releases depend on no read, so their rest may apply.
What remains: a program or an older command that creates exactly as many slots as it takes numbers lines up with the rest of a request. An overwritten value is wrong until its undo commits, or until the repetition if the command is killed in between.

My first version labeled each created slot that still had no customer. While writing the model test I found that wrong: if a file orders one content for two customers, another file can take the first slot for the second customer, who then has two.
All incomplete rows of such a content are now matched again.

## Markers

A lost journal cannot know that a name or a file was completed. A deposit of 0 can tell it, because the ledger keeps each reference for ever and answers lookups.
One marker says that a set of `assign` rows is complete. Others bound the count of rows that are credited under a name. A single marker with the count would need a lookup for every larger count,
so the markers are the count's hexadecimal prefixes: one per nonzero digit is written, and at most 105 are looked up. A marker in the same request as its rows could apply without them, so it takes a commit of its own.
Each uses one of the 2^24 references.

**Not chosen.** Remembering every `assign` row across all files would swallow a new order for content that was once released. A row is a repetition only under the same name, with the same rows, or at the same path.
My first identity of a row omitted its other commitments, and two existing tests showed that the documented replacement of an unkeyed slot then counted as a repetition.

## What a test of the fix found

A model that wrote none of it tested the first version on the real system.

| Find | Cause | Fix |
| --- | --- | --- |
| After a killed and corrected `set-quota` file, a later file at that path skipped a row. This was a regression | I had dropped the line that takes the path from a superseded run | A new run forgets the unfinished updates at its path |
| A resumed `set-customer` file with a further row reverted a later command | Rows were merged by customer before they got their identity | They are merged in the plan |
| A sorted copy of an `assign` file was a new order | The digest of the rows depended on their order | A second digest over the sorted identities |
| A payment that lost its reference was paid again after its file was split under one name | Files with only references replaced the name's records | They add to them |
| A payment that got a reference was paid again if its path had a later name | Only the newest name was checked | All are, through their records |

## Cost

Four validators of release 0.5.0 and an optimized debug build of the command shared three cores of a busy machine. Each figure is one of three alternating runs, in seconds.

| Command | Before | After |
| --- | --- | --- |
| `assign`, 10,000 rows with a customer | 4.7, 3.3, 3.1 | 2.7, 2.9, 2.7 |
| The same file again | 0.4, 0.3, 0.4 | 0.4, 0.7, 0.6 |
| `assign`, one row with a customer | 0.6, 0.6, 0.6 | 0.9, 0.9, 0.8 |
| `add-collateral`, 10,000 references | 3.0, 2.9, 3.1 | 2.7, 3.2, 4.5 |
| One deposit with a reference | 0.3, 0.3, 0.3 | 0.4, 0.3, 0.5 |
| One deposit with a name | 0.5, 0.3, 0.3 | 0.9, 0.7, 0.5 |

Those files hid a regression: a `release` of 66,000 rows took 34 s instead of 14 s. I first blamed the machine's load. The SDK counts each item as at least 128 bytes, so it sent the last of 4,096 short operations separately,
and the command took the partly used numbers for another operator's. Batches now use the same weight, and that file takes 9 s on a quieter machine.

A resumed command takes up to one cancellation per signed operation, and waits for a certificate. The journal has format 2, which earlier releases refuse.
Journals that the binaries of 0.4.0 and 0.5.0 left in the middle of 5,000 rows resumed exactly, the first after `migrate`. The releases before those had no journal.

**Tests.** `market::identity::*`, `market::contention::*`, `market::model::*` and `search_agrees_with_a_scan`.
