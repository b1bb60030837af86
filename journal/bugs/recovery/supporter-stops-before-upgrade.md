# A needed supporter that stopped just before an upgrade halted the chain

**Found** in the project's own work on the [upgrade guard](../../upgrade-guard.md), and scripted by a model that wrote none of the product. It is partly fixed.

**How it showed.** Three of four validators support the next version. One of them stops in the last 14 rounds. The fourth helps to certify the closing checkpoint and exits, so no
quorum remains until the supporter returns or the fourth validator gets the new binary. No deadline passes meanwhile.

**Cause.** The guard learned of a stopped supporter from commits, after 10 rounds, and commits lag the blocks by about four more.

**Fix.** A validator now also looks at the newest block of each supporter. It withholds its announcement if one is three rounds old and the others are no quorum. That needs a running
validator without the version, because the authors of recent blocks are always a quorum. No rule of the ledger changes, so it works in every version and beside earlier releases.

**Test.** `upgrade_waits_for_a_supporter_that_stopped_shortly_before_it` now also stops the supporter 5 and 4 rounds before the close, and failed without the fix. The script passes, and so does its control.

**Cost.** While a validator without the version runs, a needed supporter that is three rounds behind at the deadline delays the upgrade by a period. That recurred until the [timeout became adaptive](../testing/upgrade-late-in-random-schedules.md).

**What remains.** A supporter can stop in the last three rounds, or after the close, when nobody can undo the upgrade
(`known_issue_upgrade_starts_although_a_needed_supporter_has_just_stopped`). Up to that moment, such a run equals one in which it never stops. So a rule can avoid the halt only by never starting
a version with a bare quorum. One Byzantine validator of four could then block every upgrade, also the one that ends a cheater's advantage, and
`validator_that_lacks_the_version_stops_and_rejoins_with_a_new_binary` requires the opposite. Waiting a few periods first would only move the halt.
A second check found no gap in this argument. In the new version the validator without it counts as crashed, so the stop is the second fault among four validators, which no quorum rule survives.

**The default now avoids it.** Since no rule can tell a bare quorum that will run from one that will not, the choice belongs to whoever schedules. `market schedule-upgrade` refuses unless every validator supports the version, or the supporters
are a quorum without their largest member. Then the upgrade costs no tolerance of a single failure, whenever that occurs. `--allow-bare-quorum` keeps the way past a Byzantine validator.
The same rule in the ledger would also cover a validator that is downgraded after the schedule, but needs the override as a signed field and a change of both reference models. It was not built.
The expected failure is now `bare_quorum_starts_the_version_although_a_supporter_has_just_stopped`, which asserts the rule. A committee proposal should get the same check.
