# The formats of protocol version 3 had never been fuzzed

**Found by** reading [the record of the fuzzing](fuzzing.md), which predates them. A release build aborts on any panic or overflow, so one such input would stop every validator.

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
