# A needed supporter that stops just before an upgrade halts the chain

**Found** in the project's own work on the [upgrade guard](upgrade-guard.md). It is open.

**How it shows.** Three of four validators support the next version. One of them stops in the last 14 rounds. The fourth helps to certify the closing checkpoint and exits, so no
quorum remains until the supporter returns or the fourth validator gets the new binary. No deadline passes meanwhile.

**Why no rule closes it.** The same supporter can stop one round after the close, when no validator can undo the upgrade. Any rule that starts a version with a bare quorum has
that halt, and a shorter window only moves it. Requiring all stake would let one validator block every upgrade. Nothing was built.

**Test.** `known_issue_upgrade_starts_although_a_needed_supporter_has_just_stopped`.
