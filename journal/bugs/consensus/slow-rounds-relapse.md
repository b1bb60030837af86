# Distant validators fell behind again after each late close

**Found by** a simulator scenario, while we changed [the pace of overdue rounds](withheld-fragments-delay-certificate.md).

**How it showed.** `rounds_slow_down_until_distant_validators_can_clear_the_deadline` failed its liveness check. We took that for a cost of the change. But the unchanged pacing also failed
five of six other pairs of seeds, so the test had passed by its choice of seeds.

**Cause.** Rounds slow down once 128 rounds are unsettled, and further at 256. That lets validators on 2 s links clear the deadline, which resets the distance, so rounds are fast again at once.
The next deadline then waited another 256 rounds.

**Fix.** For 128 rounds after such a phase, a distance of 32 rounds restores its interval.

**Tests.** `slow_interval_returns_early_only_soon_after_it_was_needed`, and the scenario with its seeds unchanged.

**Cost.** Soon after a long unsettled phase, a shorter one slows the rounds too. That renews itself while the distance exceeds 32 once in every 128 rounds.

## The first close

**How it showed.** The first close on such links still took about a minute, and exceeded the checker's 60 s in about one seed of five.

**Cause.** The interval that these validators need was reached only after 256 to 384 unsettled rounds.

**Fix.** While a connected validator keeps sending blocks that are not ordered, a distance above 32 rounds counts fourfold. A crashed validator does not trigger that.

**Test.** The scenario now runs six seeds, including the one of the expected failure, and allows 64 rounds. It had required a close more than 128 rounds late, to show that it tested something, and now requires more than 16.
In 30 seeds the close was at most 35 rounds and 16 s late.

**Cost.** A Byzantine validator can pretend to be distant. That slows no round while deadlines are being settled, but a close that a coalition delays by other means reaches rounds of 2 s sooner, which can about double its delay in time.
