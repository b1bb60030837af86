# Acceptances without collateral blocked the offers, and were sent after their files were gone

**Found by** two models that wrote none of the product. One read the change that made `insufficient_collateral` [undecided](../sdk/refused-item-counts-later.md), and the other showed the loss with real processes.

**How it showed.** A provider with collateral for two slots had 100 offers. It removed the files of the 98 pending ones, which is the documented refusal. After a deposit the daemon accepted them, and was slashed.
Until then the SDK had sent each batch again for `retry_timeout`, 30 s by default, and had learned of no new offer meanwhile.

**Cause.** The session built evidence for all offers as soon as the collateral covered one, and queued it for the rest of the period. Its loop awaits each batch, and an acceptance without collateral gets no
final result in its period, because a deposit may follow.

**Fix.** A session signs no more acceptances than the certified collateral covers, and discards its evidence when none is left. It stops waiting for a batch when a newer status shows no collateral or another period.
The batch then counts as sent: the certified list shows what has counted, and the rest is built again.

**Tests.** `only_covered_acceptances_are_sent_and_the_others_are_built_again_after_a_deposit`, `acceptance_without_collateral_does_not_block_the_offers_of_a_session` and
`acceptance_without_a_result_blocks_no_offer_of_a_later_period`. The script passes, with and without its control.

**Cost.** After a deposit, each pending offer is sampled again.

**Left.** An acceptance that was signed while it was covered stays valid for its period, also if a slash comes first and a deposit later.
