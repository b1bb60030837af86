# Distant validators fell behind again after each late close

**Found by** a simulator scenario, while we changed [the pace of overdue rounds](bug-withheld-fragments-delay-certificate.md).

**How it showed.** `rounds_slow_down_until_distant_validators_can_clear_the_deadline` failed its liveness check. We took that for a cost of the change. But the unchanged pacing also failed
five of six other pairs of seeds, so the test had passed by its choice of seeds.

**Cause.** Rounds slow down once 128 rounds are unsettled, and further at 256. That lets validators on 2 s links clear the deadline, which resets the distance, so rounds are fast again at once.
The next deadline then waited another 256 rounds.

**Fix.** For 128 rounds after such a phase, a distance of 32 rounds restores its interval.

**Tests.** `slow_interval_returns_early_only_soon_after_it_was_needed`, and the scenario with its seeds unchanged.

**What remains.** The first close on such links still takes about a minute. In a trial with more seeds, seed 3 exceeded the checker's 60 s for that reason.

**Cost.** Soon after a long unsettled phase, a shorter one slows the rounds too. That renews itself while the distance exceeds 32 once in every 128 rounds.
