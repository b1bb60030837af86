# A burst every 8 s kept deadlines paused

**Found** by an [independent test](../../review-outage-evidence.md) of the pause rule. It was a regression against release 0.4.0.

**How it showed.** A provider saturated three of four validators with 16,000 of its own proofs every 8 s. 634 of 668 rounds were paused, against 149 in release 0.4.0, and its response counted three windows late.
With 100 validators it is cheaper still: an author sends 1.2 MB/s, so about 100 proofs of 8 samples saturate it, and the same ones can go to a third of stake (computed).

**Cause.** Every request started a hold of 96 rounds, so 3 rounds of load bought 99. The hold has two purposes, and a burst needs neither in full. An outage is detected 50 rounds late and its clients must reconnect.
A saturation is reported at once, and leaves at the clients only what they kept back meanwhile.

**Fix.** A block states the cause of its request. An outage pauses its whole hold. In the hold of a saturation, each paused round must be paid for by load: by a round of that saturation, or by as much delayed evidence
as the period has proofs per round. The second is the price that the period's drain already had, so a provider's own proofs buy at most its share of a period.

| Option | Why not |
| --- | --- |
| A hold in proportion to every request | An outage of 45 rounds is requested for 5, but has cost its providers 50 and the time to reconnect |
| The same, while validators request an outage for at least 96 rounds | It needs no new format, but each restarted validator requests briefly, so a rolling restart would pause |
| A token bucket of holds | A provider could empty it just before a real outage |
| Request a pause only after 40 saturated rounds | It is another threshold, it lowers the gain only from 33 to 3.4 times, and windows below 60 rounds lose their protection |
| Ignore the queue of one signer, which delays no other | A sole honest provider needs the pause too, and a second account defeats it |
| Proofs pause only the period, and responses only challenges | A friendly customer turns the burst into responses, and proofs do delay responses on a full link |
| The doubling drain rate of version 4 | It has three constants, and does not scale with the market |
| Let delayed evidence pay for more than 10 rounds ahead | The burst's own tail would pay for its hold |

**The period keeps the whole hold.** Release 0.4.0 put its deadline 96 rounds ahead at each report, clients send copies while it is nearer, and starved validators drain proofs far below the mean rate.
So in its last quarter each burst still moves a period by 96 rounds. That gives little to a provider which has had the period to fetch its data.
`bench` and the audit therefore allow a period the unpaused rounds of each hold, which is up to 96 rounds more than before.

**Not changed.** The rule for a response backlog at a minority still lets a provider with a friendly customer slow the challenges' clock for 32 rounds after each burst, for one urgent response a round, as in release 0.4.0.

**Tests.** `short_bursts_pause_less_than_half_of_the_rounds` was an expected failure. The model and the simulator's reference have the rule round by round. On real processes the provider's script paused 175 of 667 rounds instead of 524, and its response was `too_late`.
