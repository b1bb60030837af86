# The formats of protocol version 3 had never been fuzzed

**Found by** reading [the record of the fuzzing](../../fuzzing.md), which predates them. A release build aborts on any panic or overflow, so one such input would stop every validator.

**What was missing.** No target decoded certified receipts, certified offers, handovers or load tables. None passed fragments or stream headers to admission, the order of fragments or the ledger.

**Change.** The `decoders` target has five more formats. A new target, `ledger`, signs whatever submissions the input gives, with the right keys, and executes them in consecutive commits of versions 3 and 4 under each scheme.

**Runs.** Each had 600 s, one core of a busy machine, an empty corpus, inputs of up to 1,024 bytes and no sanitizer. They used the first rules of version 4.

| Target | Executions | Covered edges | Result |
| --- | --- | --- | --- |
| `decoders` | 22,134,954 | 7,101 | no failure |
| `ledger` | 961,146 | 5,786 | no failure |
| `validator` | 8,921 | 22,629 | no failure |

The first run of `ledger` failed at once, in its own setup: its `compact` genesis lacked the sample counts.

**Limits.** The fuzzer cannot guess valid evidence or seed reveals, so the rules behind a counted proof are reached only by the simulator. `validator` managed 14 inputs a second, which is little.

## The later messages of version 4

Cutoffs, customers, keyed commitments and deposit references came after those runs.

- The check of catch-up answers knew only two of the four kinds of request, and would have failed on the others. So no earlier run had reached them.
- The property tests now also generate cutoff reports, customer and fragment requests and answers, and stream messages.
- `extreme_messages_during_a_recovery_do_not_keep_the_chain_from_resuming` sends them while three of four validators follow a recovery plan. It passed 500 cases once, and CI runs 8.
- `ledger` also takes the commit time and the votes that announce versions and recoveries. `decoders` also verifies `compact` evidence for any content.

These are the sums of the runs with those targets, on one core of a busy machine. The last run of each had the formats of commit 4bbf60f.

| Target | Time | Executions | Covered edges | Result |
| --- | --- | --- | --- | --- |
| `decoders` | 440 s | 18,608,189 | 6,883 | no failure |
| `ledger` | 800 s | 1,346,569 | 4,802 | no failure |
| `validator` | 1,500 s | 27,114 | 18,140 | no failure |

The edges are not comparable with the first table, whose code differed. The limits above still apply, and no history of `validator` has a challenge, so its backfill requests no customers.
