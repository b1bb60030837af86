# A block whose parents were lost halted `recover`

**Found by** a model that tested the operator's tools and wrote none of the product.

**How it showed.** A second survivor had received the last blocks of the lost validators, but not their parents. After the documented steps, the importers waited with `newer_state` for each other, and the advice
for that reason did not help. An excluded validator with 1/13 of stake could cause the same halt for as long as it liked, by repeating one such block to its author.

**Cause.** A validator with a plan waits until it has accepted the highest own block that anybody shows it, so that it signs no round twice. The cutoff would have abandoned that block, but is proposed only after this check.
The validator also reported the block's round as its own, which the others took for a newer state. `--exclude` filtered only answers.

**Fix.**

| Change | Why it signs no round twice |
| --- | --- |
| If the agreement needs a cutoff, the wait covers only the own rounds that a participant reports as accepted | The cutoff abandons every later block. The validator still waits if one of them has survived the cutoff. The limit is computed from the current reports, so a newer disk that returns restores the wait |
| A validator with a lost disk or a plan reports only its accepted round | The author itself still knows the block, and waits for it. So the reason is now `history`, whose advice works |
| Under a plan, the blocks of excluded validators are dropped | The operators have given up their state, and they delete it before they return |

**A fork behind the halt.** The model that found the halt had also read that a catch-up keeps the attested summaries of a lost history, which the forced restart hid. That was real: in a test, a faulty peer served those commits after the cutoff,
and the survivor applied them and reported honest validators as equivocators. Adopting a cutoff now resets the claims, the commits and the snapshot of the catch-up.

**Rejected on paper.** Letting peers show only accepted blocks, or never waiting for an unaccepted one. Without a cutoff the block stays valid at the survivor, which would take its author for an equivocator.

**Tests.** The five of `orphan_blocks.rs` fail without the fix. One of them shows that a block that a participant has accepted is still awaited.
Both of the finder's scripts pass, with and without their controls, and the second also with `--discard-unevaluated`.

**Cost.** A validator that learns a cutoff during a catch-up repeats the downloads that were in flight. No format changes.

**What remains.** Without a cutoff the wait stays: before version 4, or if the participants with lost disks hold at most 1/3 of stake (`known_issue_orphan_blocks_halt_a_recovery_in_version_3_until_a_restart`).
A survivor shows only its highest block of each author. If it has also accepted one that the copy lacks, that author can wait with `history` until the restart. Another model then showed that on real nodes in version 4, in 4 of 4 runs, and the documented restarts resumed the chain. It came too late for an attempt (`accepted_block_below_an_orphan_reaches_its_author`, an expected failure).
