# Operators who ran `recover` in turn got no cutoff

**Found by** a model that wrote none of the product, in a review of the [cutoff](abandoned-blocks-halt-chain.md).

**How it showed.** The lost nodes ran on empty directories, and each operator in turn stopped, recovered and started one. A restored backup of the abandoned history then halted the chain, as before.

**Cause.** The first node kept a report from the second one's earlier process, which had no plan. It took the validators with a plan for at most 1/3 of stake, and resumed without a cutoff.

**Fix.** A new connection discards the peer's report.

**Test.** `nodes_that_run_on_empty_disks_and_recover_in_turn_agree_on_a_cutoff`. The original scenario passes, with and without its control.

**Cost.** None.
