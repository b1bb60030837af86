# Deadlines that wait, and deadlines that move

**Problem.** Once payloads travel outside blocks, a leader can reach the deadline round while receipted evidence is still unordered. And under
overload, version 2 slashed honest providers whose proofs were only queued. Version 3 closes a deadline only when a quorum has cleared it, and
moves it under overload ([docs/reference/protocol.md](../docs/reference/protocol.md#closing)). This entry records what building those rules added to their design.

## Where the design was incomplete

| The design said | What building showed | What we built |
| --- | --- | --- |
| Statuses keep a challenge's announced deadline, and a client adds the growth of `saturated_rounds` since it first saw it | Statuses never held that deadline, only a lower bound from before the announcement | The status holds the deadline and the counter at the announcement, so a client needs no memory. It costs 27 bytes per open entry |
| A receipt is not covering if its `due_round` lies between the deadline and a late close | A late close adds to `postponed_rounds`, so the closing checkpoint no longer showed the deadline | `closed_period_deadline` |
| `seeded_round` for openings | Proofs need the same fact. The newest checkpoint's leader is only a bound, and can be above a receipt that is resent | `period_opened_round` |
| A challenge is retained for 200 rounds after its close | That needs one more round per batch | The close overwrites the announced deadline, which nothing needs afterwards |
| Challenges close in order | Announced deadlines are rounded up and the added rounds are not, so a later challenge can be due first | A response is late only if its challenge has closed; no round is compared |

## Formats

Released checkpoints and challenges start with no version tag, so a new format can only be told apart by a byte that the old one restricted.
Both had such a byte, the tag of an option. It is now the tag of a derived enumeration whose first variants are the released
encodings, and a later version adds a variant. A challenge still starts with the marker identifier of version 2. Removing it would make decoding depend on
the checkpoint, which the challenge stream does not carry. Snapshot format 3 is format 2 followed by one derived structure.

Six pseudo-random histories run through both upgrades. The previous release computed their digests, which cover every snapshot. They matched at the first run.

## The provider of a missing proof

Only the slash named it, one certificate later. A new variant of the missing tree would have changed every list of misses, the benchmark's checker and the audit.
The detail tree is stored as opaque chunks, so its slot chunk gained a list: 4 bytes per miss. The owner of every *proved* slot would be 8 MB a period, and is not certified.

## An exact reference

The simulator's reference ledger used to bound announcements from both sides, because the ledger may skip a Byzantine author's certificate. The seed round and the
balance both depend on the announcing commit, and bounds on them would have accepted almost any seed. So the reference now follows offenses itself and is exact.
It agreed with the ledger in each of its first 1,200 random schedules. The same model wrote both, so that is no independent review.

## Cost

```
RAYON_NUM_THREADS=1 cargo run --release -p proofledger-bench --example measure_execution -- \
  --rounds 300 --challenges-per-commit 5000 --challenges-per-submission 5 --proof-sample-count 1
```

This is ten times the peak: 2 million slots of 1.5 GB in 30 s, and 50,000 challenges a second. They are drawn by Zipf, so many share a response, and the
total is 138,000 items a second. One run each, at opt-level 3 without LTO, on a core of an AMD EPYC whose other cores were overloaded.

| Evidence | Per item, checkpoints included | Cores | Checkpoint, median |
| --- | --- | --- | --- |
| `compact`, with `--verify-signatures --real-signatures` | 3.2 µs | 0.45 | 26 ms |
| `compact`, replayed | 2.7 µs | 0.37 | 25 ms |
| `token`, replayed | 1.9 µs | 0.27 | 26 ms |
| The peak's rates with 8 samples and single challenges, verified (`--rounds 300 --slots 200000`) | 10.7 µs | 0.15 | 8 ms |

We expected openings to dominate, but they add only 0.7 µs. The profile is flat: after BLAKE3, the largest ledger function is the look-up of a challenge, with 6% of the
samples, the generator's included. The index of joinable openings, which is new, has 2%. Nothing was tuned. [ledger-execution.md](ledger-execution.md) measured 0.36 µs per `token`
submission at a tenth of this rate. We did not run the old code at this rate, so how much of the difference is due to larger tables is not known.
