# Seeds that a leader cannot choose

A seed was a commit digest. A leader changes that digest with any byte of its block, so a provider that had lost half of a file
passed 8 samples after about 256 variants. [docs/reference/protocol.md](../docs/reference/protocol.md#seeds) has the rule that replaced it.

## Whose reveal counts

The first design put a reveal in every block and hashed that of each commit's leader. It leaves a leader three seeds, not two.
A skipped first rank is replaced by the second rank *of the same round*, whose reveal it can read before it sends its own block.

| Option | Seeds per colluding leader | Signatures per validator and round |
| --- | --- | --- |
| Every block reveals; an invalid reveal is hashed as it is | unlimited | 1 |
| Every block reveals; an invalid reveal adds nothing | 3: its own, none, the second rank's | 1 |
| A block with an invalid reveal is invalid | 2 | 1, and 100 pairings |
| **Only the first rank's reveal counts** | 2 | 0.01 on average, with 100 validators |

The last option also settles the cost of signing on the sequencer thread: a validator signs only in the rounds that it leads.
After a change of the ranking, a new first rank may have signed its next blocks without a reveal. Those commits add nothing.

## Which commit seeds

- **Challenges** count their delay in reveals. Counted in commits, two commits without a reveal would give a seed that was known at the filing.
- **Periods** take the chain's value at the opening commit. Nobody can hold a period back until a seed suits: its round was fixed by the previous
  announcement. A later commit would remove no choice, and would add an open period without a seed, in which a client
  that reads `period_seed` sends invalid proofs. Its announcement would also wait for the next checkpoint, which periods of 8 to 20 rounds cannot afford.
- **The first period after an upgrade** is opened by a version 1 commit. So version 1 runs the chain while an upgrade is scheduled, which is at least one
  period. A reveal is encoded as a vote for checkpoint 0 for that reason: a new header field would make version 1 ignore the block.
- **Period 0** keeps the chain id. Whoever writes genesis could vary its name, but also chooses every key and commitment.

## Verification

An invalid reveal makes the ledger ignore its block. Replay and catch-up already have the authenticated list of ignored blocks, so they
compute no pairing and store nothing new. One pairing per commit would have added about 39 s to the 60 s replay of an hour.

Verifying only while something waits for a seed was rejected. At 5,000 challenges a second every reveal is needed, so it saves CPU only when
CPU is idle. And a chain that stands still tells two colluding leaders their seed long in advance. Instead, rounds of 50 ms or less reveal in every
second to fourth round.

| Per reveal (median of 300, test profile, busy machine) | Time | 100 validators, 10 reveals a second (computed) |
| --- | --- | --- |
| Signing, on the leader's sequencer thread | 0.16 ms | 0.002 cores, instead of 0.16 if every block revealed |
| Verification, on each evaluator thread | 1.1 ms | 1.1 cores |

A threshold signature would remove the remaining bias, but needs a distributed key generation for every committee.
