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

## Open

The tests do not measure CPU time. A peer can send a 9 MiB `FetchResponse` of small blocks without a
request, and the sequencer's thread verifies every signature in it. Memory is bounded, but no rate
limit applies. This comes from reading the code; its effect on latency has not been measured.
