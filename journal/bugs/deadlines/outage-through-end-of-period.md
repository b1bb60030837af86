# Uplinks that delivered nothing through a period's end cost its proofs

**Found in** the project's own review of the [fix for full uplinks](full-uplink-moves-no-deadline.md).

**How it showed.** The API uplinks of four validators drop every packet for 90 s, with periods of 200 rounds. All four report saturation, but two periods close, and six honest daemons get 60 slashes.

**Cause.** Beyond its first 96 rounds, a postponement had to be paid by proofs that count. In an outage none can.

**Fix.** In version 4, the period's clock stops without payment while a quorum reports saturation, proofs are owed and almost no delayed evidence arrives. A period gets at most 32 response windows that way,
which is what a challenge gets, and the total limit of 32 periods and 96 rounds is unchanged.

| Condition | Why |
| --- | --- |
| A quorum, not 1/3 of stake | Byzantine validators could otherwise claim it by flooding one honest validator. If an honest quorum is connected and does not report it, a provider can reach one of its members |
| Almost no delayed evidence | A lasting overload by challenges would otherwise hold every period open up to the limit |
| Only the rounds that pass | Setting the deadline 96 rounds ahead would let a short gap in every 96 rounds do the same |

**Tests.** `full_uplinks_through_the_end_of_a_period_cost_no_proof` replaces the expected failure. That one had the same input as the test which limits the claim of just over 1/3 of stake to 96 rounds, so it now has a quorum's report.
`outage_of_a_quorum_postpones_a_period_by_at_most_32_windows_or_periods` has the limits, across snapshots, and shows that version 3 still fails. The scenario above now ends with 0 slashes, and its deadline moves by 595 rounds.

**Cost.** Whoever can make a quorum report a [saturated API](../../../docs/design/mempool.md#outages) can delay a period's verdicts by 32 windows, which is 32 minutes by default, instead of 96 rounds. That takes
providers with most of the slots, and their loss of power has the same effect while it is reported. Snapshot format 4 grows by 16 bytes.

## Restarts during an outage used up the margin

**Found by** a model that wrote none of the product, with real processes. One of four validators is stopped, the API uplinks deliver nothing, and the others restart in turn.
The rounds left until the deadline fell from 96 to 76, 55, 34 and 13, and the fifth restart slashed all 40 slots.

**Cause.** A restarted validator reports the outage only after about 21 rounds, and no quorum reports it meanwhile. An outage added one round per round, so it never restored what such a gap had cost.

**Fix.** It adds up to two rounds per round, still to at most 96 rounds ahead and within the same 32 windows. So the deadline waits while a quorum reports the outage at least half of the time, with gaps below 96 rounds.
Restoring the margin at once was rejected for the reason in the table above.

**Tests.** `restarts_during_an_outage_do_not_shorten_its_postponement` failed without the fix. `short_outages_postpone_a_period_by_at_most_twice_their_rounds` has the limit.
The finder's script now keeps 96 rounds through six restarts and ends without a slash, as does its control.

**Cost.** Whoever can make a quorum report an outage needs to do that only half of the time for the same postponement, whose limit is unchanged. The audit's bound follows the rule.
