# Review of receipts and recovery

The review is by a model that wrote none of the code.

**Method.** It read replication, the mempool, admission, the sequencer, secured blocks, the payload rules, the block log,
recovery and `recover`. For each step of the arguments in `docs/reference/guarantees.md` and `docs/guides/recovery.md` it looked for the
enforcing line, then for a crash, disk loss or peer message that bypasses it. Each finding had a failing test before its fix.

## Findings

| Execution | Fix | Test |
| --- | --- | --- |
| The peers get a validator's round 22 block but not its parent, and the disk is lost. Recovery ends about 21 rounds later, but the pacemaker skips `gc_depth` rounds after an unaccepted own block. The validator is ready and signs nothing, and the next disk loss halts four validators for good. Nobody is Byzantine. | One securing distance for securing, the pacemaker and recovery | `orphan_block_of_a_lost_disk_does_not_halt_the_next_recovery` |
| After `recover`, the same block ends the recovery of a validator that cannot sign. No reason is reported. | It waits with the reason `history` | `planned_recovery_reports_an_orphan_block_that_prevents_signing` |
| A second `recover` removes the plan and then fails. Another validator's log now counts as an intact own one. | The plan is replaced atomically, or removed after the identity | `failed_repetition_of_an_import_keeps_the_earlier_plan` |
| A Byzantine recovery answer attributes a prefix to an honest author, which the witness then suspends for 300 rounds. It costs latency only. | No suspension for labels that can have been adopted | `prefix_from_a_recovery_answer_does_not_suspend_its_alleged_author` |
| A validator queries every peer each second for its whole catch-up. By the limits, the answers hold up to 34 Mbit/s of fragments; this was not measured. | Every 30 s once a peer is confirmed | `running_peer_is_not_queried_every_second` |

The first arose from two changes that were each correct alone: the pacemaker's skip, and a signing floor shorter than it.

## Suspicions rejected by reading

- A replayed or malleated own block as evidence of a stale disk. Recent proposals are remembered, and an unreduced scalar is invalid.
- An inflated round or a false `Lost` in an answer. The lowest quorum discards the first, and the second stays below 1/3 of stake.
- A release by an ignored block, an earlier block or a forgotten own block. The floor is above every label that such a block could release.
- A lagging witness that takes a valid submission for settled. Every rejection that it accepts is fixed with the obligation.
- An adopted suffix that corrupts a held prefix. Only whole submissions are appended.

## Strictness of the tests

- The successive-disk-loss test restarted the author with the proof, so it passed with a signing floor of R + 3. The author
  now returns without the proof and nothing is adopted, and that floor causes a slash. The author must still return,
  because a quorum of three cannot recover one of its members without a timeout.
- The witness restart test read only the restarted validator and had no control. It now reads all four and has one.
- The simulator excused a recovery for `gc_depth` rounds. It now excuses the securing distance.

## Limit of the argument

An answer from an undetected stale disk stays in the asker's quorum after its sender has stopped counting as faulty. So
the faulty third must include every such disk that answered during one recovery, even if they were stale one after
another. This follows from reading and has no test.
