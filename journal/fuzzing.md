# Fuzzing untrusted input

## Problem

Release builds check for overflow and abort on a panic, so one unchecked addition on a peer's field
lets one validator stop all the others. `PeerMessage` had no property test, and the simulator's
Byzantine validators send only the falsehoods that were written for them. API bodies, query
responses, event streams, workload files and evidence files had example tests only.

## Design

Borsh derives almost every decoder, so the risk is in the handlers, and a handler runs only in the
right state. A chunk is dropped unless it was requested, an acknowledgement unless it has the right
digest, and a block unless it is signed. The tests therefore run four real sequencers in lockstep
and give one of them to the input:

- Generated messages have integers next to the limit of each width.
- Edits overwrite one to eight bytes of a message that the validator really sent. An edited block is
  signed again.
- In the catch-up scenarios a validator starts 130 rounds late, and is served from real storage.

Each input gets a new cluster, so that a failure replays from one file. That costs throughput: 85
executions per second, against 56,568 for the stateless target. The property tests and the fuzz
target share this code.

## Runs

libFuzzer through cargo-fuzz 0.13.2, no sanitizer, inputs of up to 1,024 bytes, one core of a loaded
32-core machine. Each target started with an empty corpus.

| Target | Time | Executions | Covered edges | Result |
| --- | --- | --- | --- | --- |
| `validator` | 241 s | 20,694 | 14,131 | no failure |
| `decoders`, first version | about 1 s | 66,231 | | failed allocation, see below |
| `decoders` | 181 s | 10,238,823 | 5,339 | no failure |

These runs are short. Signatures are simulated, so they do not cover the Ed25519 and BLS libraries.

## Findings

**A witness could be made to sign an invalid block.** Reading the handlers found this; four
validators cannot reach it. Promises were limited to 384 KiB per round, but the ledger ignores a
block with more than 32,768 items, and a proof with empty `merkle` evidence takes 9 bytes. With one
provider key, Byzantine validators that are over three quarters of the committee by count, and
under 1/3 by stake, could pass that limit at every witness. The honest submissions that those blocks
forward, which already have receipts, were then ignored too.

The first test for it passed without a fix. It watched a proof submitted to the witness itself, and
the mempool defers such a batch when the block is full. With 28 hostile fragments of 1,440 items and
one honest fragment, the honest proof was not counted.

The limit is now 49,152 items, above the 45,511 that all promises can hold, and a compile-time
assertion keeps it there. The alternatives were not built: counting items would make a witness parse
every fragment before it acknowledges, and a lower byte limit would give fewer fast receipts.

**`CheckpointRecord::verify_contents` tried to allocate 732 TB.** It builds one leaf per chunk of
the challenge range that its checkpoint closes. This was an error in the fuzz target: the function
requires an authenticated checkpoint, and the backfill compares a record's checkpoint with the hash
chain first. The target now only decodes records, and the `validator` target covers the backfill.

No reachable overflow was found, by reading or by the tests. The generated messages catch a
planted one, `history_request_overflows_a_round`.

## Version 5

Reading the four targets against the formats of version 5 showed these gaps:

| Gap | Change |
| --- | --- |
| `ledger` signed a provider's operation with the market's key, and could guess no approval and no token. So it reached no exit, rotation or proposal, and no counted proof | It signs each body with its owner's keys, and fills in tokens, approvals and the keys of proposed validators |
| No target decoded a snapshot or a record that the input had shaped | `ledger` verifies every record, installs every snapshot, and ends with the close of a restart |
| Tuple and extent evidence has an exact length and must match a root, which random bytes never do | The new `evidence` edits valid ones |
| A random bundle fails at its first certificate | The new `operator_files` edits a real export, bundle and archive |
| `decoders` lacked opening events, address records, equivocation evidence, proposals, descriptors, groups, reports, log proofs, segment lists, stream headers and credentials | It has 46 formats, and `seed-corpus` starts it from the test vectors |

Endorsements and attestations are fields of blocks, so `validator` edits them in live traffic, and `ledger` generates the stream headers that hold attestations.

The runs had the settings above, but inputs of up to 8,192 bytes for `decoders`. Each shared its core with other tests.

| Target | Time | Executions | Covered edges | Result |
| --- | --- | --- | --- | --- |
| `decoders` | 246 s | 2,917,112 | 16,416 | no failure |
| `evidence` | 246 s | 871,353 | 2,280 | no failure |
| `ledger` | 246 s | 152,714 | 9,483 | no failure |
| `operator_files` | 246 s | 20,821 | 24,060 | no failure |
| `retrieval` | 246 s | 3,669,499 | 906 | no failure |
| `validator` | 246 s and 301 s | 791 and 1,454 | 25,913 | no failure |

`validator` is the weak one: it made 4 executions a second, where the first table has 85. The cause was not measured.

**A forged bundle aborted `recover apply`.** The failed allocation under "Findings" had become reachable: the import of a bundle's history verified each record's contents before it linked the
checkpoint to an authentic one. Reading the callers of `verify_contents` found it, and no target covers that import. It now authenticates first. The four other callers that take foreign records, or damaged ones, authenticate them or check their pages' checksums first.
The test is `bundle_with_a_record_that_closes_endless_challenges_is_refused`.

Not fuzzed: an archive whose checksums were recomputed after an edit, which reaches the database library, and the bytes of a snapshot, which are decoded only after their certified digest matches.

## Open

The tests do not measure CPU time. A peer can send a 9 MiB `FetchResponse` of small blocks without a
request, and the sequencer's thread verifies every signature in it. Memory is bounded, but no rate
limit applies. This comes from reading the code; its effect on latency has not been measured.
