# A recovery that lost nothing let a cheater escape

**Problem.** `recover` waived every slot that left in the reopened period, because the abandoned history might have opened the next period, in which the provider may delete the file.
A tester released an offline provider's slot, wiped two of four disks and recovered at once: the period listed the slot as `not_owed`. The audit's `local-epochs` scenario met the same escape in one of three runs.

**What has to be known.** A provider learns that a slot has left it only from a certificate of a later period. So the waiver is needed exactly if such a certificate can exist.
It cannot if a quorum never voted in a later period. The hard part is "never": a restored backup looks like a directory after a crash.

| Evidence | Result |
| --- | --- |
| Intact directories of a quorum end at the base (the first plan) | Wrong twice. With a quorum of intact disks nobody needs `recover`, and the tester's run has only half. And after a restore of every validator from backups, all directories seem intact, so honest providers would be slashed |
| The time since the base is less than the rest of the period | Sound, but a recovery takes about as long as a period, so it would seldom apply |
| The change time of the log against its last commit | Needs a threshold and two clocks, and misses a restored volume |
| Providers submit the abandoned certificate, or their stored proofs of the reopened period | Exact, but a provider whose daemon has lost that file, or that uses only the SDK, would be slashed |
| A record beside the key, without its inode | The usual backup holds the key's directory too, and so an old record |
| **A signed record beside the key, written before the first vote in each period, that names its own inode and creation time** | Chosen. It costs one sync per period. A restored data directory leaves it ahead, and a restored copy of it counts for nothing |

A node without a record starts one only once it is ready. Otherwise a backup that somebody starts before the recovery would state its own period.

**What remains.** Every doubt waives, as before: keys that were lost with the data, a read-only key directory, or a network of an earlier release. An image of the whole volume that holds the key keeps the inode.
Such images count only if they are of the base's own period, and then only a `--certificate` or `--lost-periods` shows the loss.

**A wrong first version** took the statements of 1/3 of stake, which the survivors alone can give. A review found that this trusts every one of them: 30% of liars and 4% of lagging honest stake
would end the waiver, and slash an honest provider, once the others have lost their records. No rule can tell two honest survivors of four from one liar and one laggard, so it takes a quorum, and
validators that have lost only their data export their statement too. Taking the manifest's own votes as the statements was rejected: every validator without a record would have to refuse, and force a second bundle.
