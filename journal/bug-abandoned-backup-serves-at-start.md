# A backup of an abandoned history serves its verdicts until it hears from a peer (open)

**Found by** a model that wrote none of the product, which saw one page of slashes from such a node.

**How it showed.** In 5 of 5 starts with all peers up, `/v1/slashes?limit=20` and `/v1/periods/1/missing` answered from the backup for 65 to 95 ms, until the node exited. `/health/ready` and the end of the slash list gave 503 throughout.

**Cause.** A validator serves certified history in every phase, and learns a [cutoff](bug-abandoned-blocks-halt-chain.md) only from its peers.

**Why it stays.** Until a peer answers, the node has the same disk and the same messages as one that restarts without any recovery. So it can refuse those queries only if every validator does so after every restart, until it reaches its peers.
That would take all verdicts offline in a halt, when the survivors restart for their copy and the operators collect certificates. A bounded wait would hide the case above, but not that of an isolated node.
The answers have authentic certificates, which `verify` reports as a fork beside a later one.

**Test.** `backup_of_an_abandoned_history_serves_no_verdict_before_it_hears_from_a_peer`, an expected failure.
