# Three delayed proofs a second sustained a saturation

**Found** in the project's own tests of client isolation, and scripted by a model that wrote none of the product.

**How it showed.** One provider sent a burst of 16,000 proofs every 8 s, and 3 proofs a second with `is_delayed`. About 635 of 668 rounds were saturated, and its
response counted more than three windows late.

**Cause.** One item of delayed evidence in 10 rounds extended a reported saturation by up to 96 rounds.

**Fix.** In version 4, the delayed evidence of the last 10 rounds must double with every 5 rounds since the last report, up to 1,024 items. A backlog that waited for
the clients' windows does that, because they double with each round trip. The period's deadline keeps the lenient rule for delayed proofs, since each added
round is paid by proofs anyway, and starved validators drain proofs slowly ([overload-drain.md](../../overload-drain.md)).

| Option | Why not |
| --- | --- |
| A cumulative threshold | The tail of the burst would pay for the whole extension |
| A fixed rate | A real backlog starts with one submission per round trip, so a useful rate would end the extension before it begins |
| A fraction of the rate during the saturation | One large provider cannot reach the rate of a whole network |

**Tests.** `low_rate_of_delayed_proofs_sustains_no_saturation` and `backlog_whose_rate_doubles_extends_saturation_by_96_rounds`. The first check fails in version 3,
as `known_issue_low_rate_of_delayed_proofs_sustains_saturation_in_version_3`. The simulator's overload scenarios pass unchanged. In the script, 235 of 667 rounds are now
saturated, and the late response gets `too_late`. In its control, no round is saturated. In both, the new limit on a provider's openings refuses most of the customer's 160 challenges a second.

**Cost.** Snapshot format 4 adds ten counters. A backlog of responses that drains at less than 1,000 a second stops moving challenge deadlines after at most 50 rounds.

**Not solved.** The bursts themselves still saturate validators, and Byzantine validators can still admit challenges during a saturation. A burst is real, owed evidence that really
waits, so it has the same inputs as an honest stampede, which must move deadlines. Each obligation can be spent once, and [every customer keeps an allowance](colluding-customers-exclude-others.md) meanwhile.
`known_issue_bursts_of_one_provider_keep_moving_challenge_deadlines` shows it.

**Failed attempt for the bursts.** A saturated commit moved challenge deadlines only if a delayed response had counted in the last 10 rounds. In the script, 0 of 667 rounds then moved deadlines, instead of 209.
But when the validators' uplinks dropped every answer for 80 s, honest daemons missed 8 of 8 challenges, because no response can count then. Exempting a quorum's report would not help: the script saturates three of four validators.
The rule would also be cheap to evade, with one delayed response a second to a friendly customer, and it left the refusals of challenges as they were. It was reverted.
