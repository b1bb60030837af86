# Outages that gave a validator no late sample slashed honest providers

**Found by** models that wrote none of the product, in the [probes of other validators](provider-outage-counts-as-saturation.md). In each case no quorum reported saturation, so a period closed during an outage of all API links.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The links drop packets in both directions | No request arrives, so an idle connection looked healthy until its ping after 60 s, and prevented the probes | A validator probes whenever another reports saturation. Only answers since the first late probe can refute it |
| One provider with 1 of 41 slots stays connected | The late samples expired with their connections, and any timely one ended the doubt | Probes that were timely before are refuted only by providers with 2/3 of the slots that were connected |
| Stakes are 40, 30, 15 and 15, and the 30 are stopped | The largest validator saw only 30% late, and counted the refused connection against that | A validator without a peer connection counts toward the third, and not against the late ones. Byzantine validators still cannot reach the third while an honest quorum is connected |
| Validators restart, and the outage includes their name server | They had no address to probe | A name for which no server has answered is late, until the first timely answer to a provider. A name that does not exist is not. `dns-lookup` gives that distinction, which the standard library hides |

Every validator now probes at its start, to learn whether probes can be timely at all. If they never were, a firewall may drop them, and one timely answer to a provider refutes them for good.
That also settles a lead: behind such a firewall, each disconnection of the last provider started another saturation. Another lead was that two unreachable IPv6 addresses hid an IPv4 one, so a probe now tries both families.

**Failed attempt.** At first, any late probes outweighed an idle provider. Behind a dropping firewall, a rolling restart then saturated every validator until its next ping: 619 rounds instead of 172.

**Two faults of the first version,** found by a further model.

- It demanded answers to providers with 2/3 of *all* slots. So a provider with 40% that never ran kept healthy validators saturated while one API was down beside a stopped validator, and postponed its own slash.
  Only the providers that were connected at the first late probe now count, and a refutation lasts until probes are timely again (`absent_providers_do_not_keep_late_probes_unrefuted`).
- Like all earlier versions, it missed an outage in which routers answer "network unreachable", because only a timeout was late. That error is now late for a validator that a probe has reached before,
  so a firewall that always rejects in this way is not (`unreachable_api_is_late_only_if_it_has_been_reachable`). A validator that restarts in such an outage still misses it.

**Rejected.** The address of the peer connection cannot replace a lookup. Where peer links survive an outage of the APIs, that address is usually on the other link, so its probe would be timely or refused.

**Tests.** In the order of the table: `late_probes_outweigh_an_idle_provider_in_each_outage_that_a_peer_reports`, `only_providers_with_two_thirds_of_the_slots_refute_probes_that_have_become_late`,
`only_silence_of_most_other_stake_and_over_a_third_is_late` and `hung_first_lookup_is_late_only_with_is_unresolved_late`. The last replaces an expected failure and `hung_lookup_is_not_late`, whose assertion it keeps for a validator that has served a provider.
The leads have `one_timely_answer_ends_the_saturation_behind_a_firewall_for_good` and `addresses_of_one_family_do_not_displace_the_other`.

**Scripts.** All four miss nothing now, with and without their controls. A slow name server beside a dead provider, and a dropping firewall with a running daemon, still give 0 saturated rounds.

**Cost.** One short connection to each validator every 7 s while any other reports saturation, and every 2 s for good behind a dropping firewall. A validator that starts with a silent name server is saturated until a provider connects.
If the probes become late for another reason, a validator is saturated until its idle providers' next pings, within a minute. If providers with over 1/3 of the connected slots leave just then,
that lasts as long as the probes are late, up to the [silence timeout](saturation-ends-before-the-outage.md).

**Remains.** A validator that restarts in an outage which spares one provider sees what it would see behind a firewall, beside dead providers. Telling them apart needs a stored record of timely probes, which was not tried.
`known_issue_restarted_validator_detects_an_outage_that_spares_one_provider` is the expected failure. A validator with over 2/3 of stake confirms nothing by probes, because all others can be Byzantine.

A further model showed the last cost on real processes, as a regression: a provider with 40% of the slots stopped just as a firewall began to reject the probes, and was not slashed in the 200 s that it watched.
We kept the change, because the old bug slashed honest providers and this one only delays a slash. `known_issue_provider_that_stops_with_the_probes_does_not_keep_them_unrefuted` is the expected failure.
