# Validators judged their uplink by the providers alone

**Found by** models that wrote none of the product, in the [fix for full uplinks](full-uplink-moves-no-deadline.md).

| Symptom | Cause |
| --- | --- |
| Two of four providers lost power. After 40 to 60 s, all validators reported saturation for 48 to 68 s | The dead providers' keep-alive pings gave late samples. Healthy providers that were idle gave none, so the dead ones were the majority |
| Two providers with over 1/3 of the slots could claim saturation beside a larger healthy one | The majority counted clients, and the healthy ones' slots did not count |
| A sole provider was slashed behind full uplinks | One late client looks like its own slow link |
| By reading: a gateway had little weight at a validator that it rarely used, and a daemon had none after that validator's restart | A gateway showed one further credential in 32 requests, and nothing reopened an idle connection |

**Fix.** Two kinds of evidence that the late providers do not control.

- *Probes.* In doubt, a validator requests the other validators' APIs. If most of their stake is late, any late provider suffices. A probe crosses the other API's uplink, so it works where the peers have a
  link of their own, which ruled out the peers' round trips. It needs no new format. Byzantine validators alone cannot make it late.
- *Healthy providers.* Without late probes, the late providers must owe more than twice the slots of the connected ones whose last answer was in time, however old it is. A provider that lacks its answers
  asks every validator, so it does not stay among those. A refusal at a total limit is the validator's own observation, and is not outvoted.

The SDK pings every validator every 2 minutes, and a gateway shows its missing credentials in pings.

**Failed attempt.** At first, one timely answer ended the doubt after 5 s. On a link that lost 80% of its packets, a sole provider's few answers were often timely, and three of four validators were not saturated
for most of a minute. The doubt now lasts while providers with over 1/3 of the slots were late in the last 60 s.

**Two faults of the first version,** found by a model that wrote none of it.

- A name server that took 2.5 s made every probe late, so one dead provider saturated a healthy network. Lookups now run apart from the probes, which use the last addresses (`hung_lookup_is_not_late`).
- A validator that restarted during or just before an outage had no provider, and so never probed. With two of four, no quorum reported the outage, and every slot was missed. A validator without a healthy provider now probes
  when it starts, and while any other reports saturation. Its script then missed nothing, with two or four restarts before the outage and two during it. The name server's gave 0 saturated rounds.

**Two faults of the second version,** found by a further model.

- Validators that restart in an outage which includes their name server had no address to probe. That is [fixed](outage-without-late-samples.md).
- With a round trip of 550 ms, or a firewall that drops the probes, a healthy network was saturated for its first 650 rounds or more. That delays verdicts and slashes nobody, so it stays open: a prober sees the same timeouts as in an outage,
  and a longer timeout would miss a full queue. `known_issue_distant_api_is_not_late` and `known_issue_api_behind_a_dropping_firewall_is_not_late` are the expected failures. The first one used real time and could pass either way, so it now simulates the link.

**Rejected.** The HTTP library cannot ping on demand. A TCP keep-alive probe can, but its packets are small enough to pass a full byte queue, and two lost ones end the connection.

**Tests.** `idle_providers_refute_an_outage_of_others_unless_the_validator_has_evidence_of_its_own`, `providers_cannot_claim_saturation_beside_healthy_ones_with_half_as_many_slots` and
`late_probes_confirm_the_full_uplink_of_a_sole_provider_until_they_end` replace the three expected failures. `silent_apis_saturate_a_validator_that_has_no_provider_or_one_that_is_late` runs the probes, and `pings_show_each_provider_once_per_connection` the gateway.

**Scripts.** The outage gives 0 saturated rounds. A sole provider, with all API answers lost for 80 s, missed its challenge before the fix. It now misses none, also on links with five times their capacity, with and without TLS.
Saturation begins after 6 to 12 s. Two providers with 47% of the slots that withheld their acknowledgements saturated 397 of 397 rounds before the fix, and none after it, also 160 s after every validator had restarted.
200 daemons on links that their load fills to 60% got no slash from a restart of all validators, and their traffic was back at its level 40 s later. The scripts of the earlier fix still pass: 150 daemons on half-filled links, and answers that are lost only to providers.

**Cost.** In doubt, one short connection to each validator every 2 s. 40,000 daemons send each validator 333 pings a second, which replace as many keep-alive pings. If a fault spares the probes, saturation
starts only when 2/3 of the connected slots have asked that validator, instead of 1/3. If a firewall drops the probes, a validator believes any late majority of its active providers, and without a provider it is saturated after its start, up to the [silence timeout](saturation-ends-before-the-outage.md).

**Remains.** Providers with over 2/3 of the connected slots can still cause saturation, by an outage or on purpose. A failure of the only path to them, which spares the paths between validators, gives the validators
exactly the same packets. One of the two must be judged wrongly, and a moved deadline costs less than an honest slash. `known_issue_providers_with_two_thirds_of_the_slots_can_claim_saturation` is the expected failure.
For the same reason, a sole provider is not protected from a fault that spares every probe: that is its own link.
A flood of connections that makes most APIs take over 500 ms also makes the probes late, so a provider that can afford one can claim saturation.
