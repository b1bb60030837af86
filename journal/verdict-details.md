# Proved, or owed by nobody

**Problem.** A checkpoint listed only misses, so a released slot and a proved one were both `not_missing`. The evidence for a challenge
did not name its slot, and a slash had no time.

**A second tree**, with the leaf indexes of the missing tree, has the unowed slots as bitmaps. New variants in the missing tree would save one
path per proof, but `missing_root` could no longer be recomputed from the served lists, as the benchmark's checker and the audit do.

| Per period of 2 million slots, computed | None unowed | All unowed |
| --- | --- | --- |
| A list of unowed slots | 0 | 8 MB, in every later period too |
| A bitmap of proved slots | 250 KB | 250 KB |
| The owner of each slot | 8 MB | 8 MB |
| **A bitmap of unowed slots, without trailing zeros** | 10 KB | 260 KB |

**The slot of an answered challenge** is 4 incompressible bytes: 1.7 GB a day at 5,000 a second. So the tree has one digest per 1,024
challenges, which is permanent, and validators keep the lists for the latest 2^26. A customer saves its evidence at the verdict, and a missed challenge
names its slot for ever. Since the list is optional, a validator can withhold it, and the SDK then asks more than 1/3 of stake.

**A slot's history** needs no index: it is one verdict lookup per period. `history` uses the verdicts themselves, because a customer
cannot act on one validator's claim that its file is safe.

**A slash's time** is in the signed record, at 8 bytes. Deriving it from the listing checkpoint would have cost no space, but a search on
every query, and the binary lists could not have carried it.

**A forged `slash` beside a true verdict** made `verify` print `NOT VERIFIED` and exit with 0. Offline it cannot be told from a file of release 0.1,
which has no `slash_proof`, and those must keep verifying. Version 2 makes `slashes_digest` a Merkle root, so every slash has a short proof and `verify`
refuses one without. For a version 1 verdict the result stays: the verdict is valid, and the slash is not verified.

**A trap.** The check at startup opened every table, and took a failure for damage. Adding a table would have set aside every existing history.
