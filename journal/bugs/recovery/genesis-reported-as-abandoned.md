# `verify` reported an updated genesis file as abandoned

**Found by** a model that wrote none of the product, after the fork search had begun to include the genesis file's handovers.

**Cause.** Three errors showed as one.

1. A recovery may abandon a handover that keeps the committee, such as one of parameters. The search still compared it, so valid evidence got exit code 1. A certificate of a later generation did the same without its manifest.
2. A manifest that the chain had refused, because a replaced committee signed it, still counted in the search. So retired keys could have the true history called abandoned, also beside a handover in an ordinary file.
3. `update-genesis` asked only for the handovers after the last known one, so it kept an abandoned handover and reported success.

**Fix.** The genesis file's handovers are compared only if no later generation can have abandoned them. A manifest of a higher generation by a replaced committee is `NOT valid`. A refresh fetches the last known handover too, and the whole history if that differs.

My first rule dropped the handovers whenever any file had a higher generation. That hid a true fork beside a later manifest, so it now needs a generation whose manifest is absent.

**Tests.** `evidence_holds_although_its_restart_abandons_a_handover_of_the_genesis_file` and `manifest_of_a_replaced_committee_abandons_nothing` failed first.
