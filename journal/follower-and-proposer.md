# A keyless follower and a proposer per epoch

**Problem.** `Sequencer` had 111 methods in 11 files, with 24 fields and 19 public ones in `EpochCore`. The files split the text, but all shared the state: `self.core.`
occurred 247 times. Consensus, the witness and the evaluator each took a key when they were built, so only a committee member could follow the chain. Observers,
candidates and leaving validators have to do that too. `advance` ran ten steps in an order that nothing explained.

**Decision.** Two sibling modules with private fields, so the compiler enforces the split. The proposer calls the follower, and the follower never calls the proposer.
`Sequencer` holds both, routes inputs and fixes the order of the steps. `Consensus` holds no key any more: `propose` borrows one, and `own_index` is optional.

## The five places where the follower reached into the proposer

| Dependency | Now |
| --- | --- |
| Every sync told the witness its number | The witness labels a fragment with the number of the next sync when it arrives. No call is needed |
| The assembler looks up held and verified fragments | The read-only trait `FragmentCache`, with two methods. Without a proposer it is empty, and everything is fetched |
| An evaluated commit releases fragments and batches | `finish_evaluation` returns the outcome, and `Sequencer` passes it on |
| Attestations need each block before the commit that follows it | `log_through_next_block` returns after each block |
| A fetched own block must mark the disk as stale before it is logged | Catch-up has two steps, `apply_fetched` and `log_fetched`, and `check_own_blocks` runs between them |

## Options that lost

- **A callback trait that the follower calls.** It is the same shared state with another name: every follower method would need the proposer, which would need the follower again.
- **A queue of events from the follower.** The stale mark would then follow the block in the log, which is the one order that is unsafe.
- **The witness's fragments in the follower.** A follower gets no stream, so the table would always be empty there, and the proposer would need it mutably.
- **Rebuilding the mempool for each epoch.** It holds waiting clients. `Proposer::enter_epoch` instead builds a new proposer and names what it carries over, so a new field is reset by default.

## Check

The simulator's `trace_hash`, over the time and bytes of every message, was compared for seeds 0 to 299 before and after, on the same base commit.
The first attempt differed in 3 of them. I suspected the round from which a restart reads blocks, which now comes from the evaluator. The real cause was that refusals of clients had
their own queue and overtook earlier effects, which changed the order of the simulator's random draws. With one order of effects, all 300 are equal.

`crates/validator/tests/validator/follower.rs` runs a node without keys through proofs, a slash, a handover and a restart, and starts one from a snapshot of a later epoch.
Validators cannot address a node outside the committee yet, so it uses the connections of an absent member. `Admission` and the transport still fix their index at the start.
