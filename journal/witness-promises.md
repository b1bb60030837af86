# When a witness's promise ends

A witness frees the capacity of a prefix when the author's block is committed, and other authors may
then use that capacity for the same label. Only fragments were logged. So 28 authors with 0.7% of stake
could leave 50,708 items under one label in the log; after a restart, the witness forwarded all of them,
the ledger ignored its block, and a proof that it had receipted was slashed.

## Replaying releases

| Option | Result |
| --- | --- |
| Apply the logged commits to the logged fragments at startup | Incomplete. Pruning and snapshot installs remove commits, and nothing bounds how far back to read. |
| Forward only what the ledger still needs | Hides the original trace, whose items had the wrong provider. Items of a future period cannot be judged, and overflow the block again. |
| Truncate the forwarded submissions to the limit | Breaks promises, and the witness cannot tell which are open. |
| Log each release | Exact, because every prefix of the log is a state that the witness was in. Chosen. |

A release is an empty fragment at offset 0. Replay already truncated a prefix to a fragment's offset, so the
log format is unchanged. Logs without releases get the first option, only while a label is over capacity.
As a last check, the payload passes the ledger's own parser before it is signed. A failure skips the round,
which no promise forbids. Stopping the process instead would repeat at each restart.

## Other executions

Each has a test that failed before its fix.

| Execution | Effect | Fix |
| --- | --- | --- |
| The evidence for a file of one chunk does not depend on the seed. An honest author forwards it for the next period, and later admits the same bytes. Witnesses that lag by a commit take the earlier block for the promised one. | The proof is slashed if the author's next block is lost | A block below the label releases only what the ledger has settled. Every own block that the author had evaluated is below its label. Never releasing for such a block was safe too, but held capacity needlessly. |
| The author's block starts with the prefix, but is ignored | The promise ended with nothing counted | Release after evaluation, not at the commit |
| A fragment is truncated or malformed, has a challenge, or understates `provider_count` | Acknowledged, although not all of it could be forwarded | Parse before acknowledging. This also limits a prefix to about 210 fragments, each of which hashes all of it, instead of 16,384. |
| Every signature of a prefix is forged | Verified on the sequencer's thread in every round, because only forwarding suspended an author | Check the ledger first, and suspend for any pending submission |
| Own blocks from before a disk loss advance the label without a proposal | Several prefixes entered one block, all exempt from the item limit | Earlier prefixes return to the queue |

These were read and found sound:

- `token` evidence cannot be ordered before its obligation, because its seed is the digest of that commit.
- A forwarded submission is ordered after its obligation, because the witness signs after the author has evaluated it.
- After a reused label, the digest in the acknowledgement covers the old bytes too, so the author discards it.
- A snapshot install skips releases but frees no capacity, and the ledger filters what has counted.
- A witness knows the same signers after a restart, because a commit precedes in the log the fragments that depend on it.
