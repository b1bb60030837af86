# A backup of an abandoned history served its verdicts until it heard from a peer

**Found by** a model that wrote none of the product, which saw one page of slashes from such a node.

**How it showed.** In 5 of 5 starts with all peers up, `/v1/slashes?limit=20` and `/v1/periods/1/missing` answered from the backup for 65 to 95 ms, until the node exited. `/health/ready` and the end of the slash list gave 503 throughout.

**Cause.** A validator serves certified history in every phase, and learns a [cutoff](abandoned-blocks-halt-chain.md) only from its peers.

**Why it stayed open for a release.** Until a peer answers, the node has the same disk and the same messages as one that restarts without any recovery. So it can refuse those queries only if every validator does so after every restart.
That takes the verdicts offline at a validator that restarts during a halt, and we judged that worse. The judgement was wrong: a refusal costs time, and the abandoned verdict is a wrong answer with an authentic certificate.

**Fix.** One layer of the API refuses every query of the ledger and the history until a quorum, the node included, has sent a message in the node's generation. Any message counts, so the wait is one round trip, also for a node that is far behind or has no key.

| Rejected | Failure |
| --- | --- |
| One peer's confirmation | A validator that missed the manifest, or a second backup, confirms the abandoned history |
| A bounded wait | It hides the case above, but not that of an isolated node |
| Waiting for `ready` | It withholds valid verdicts during each catch-up, and from the last survivor while the others have empty disks |

**Tests.** `backup_of_an_abandoned_history_is_never_confirmed` and `a_validator_serves_nothing_certified_until_a_quorum_has_confirmed_its_history` failed first.
