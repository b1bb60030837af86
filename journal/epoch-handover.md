# The handover between epochs

**Problem.** Only the evaluator knows which commit closes an epoch, and it lags consensus. The validators learn of the close at
different times, and the closing checkpoint still needs a quorum of votes. [docs/design/epochs.md](../docs/design/epochs.md) has the result.
The rejected options below were judged on paper; only the chosen ones were built.

## The old DAG after the close

| Option | Assessment |
| --- | --- |
| Stop at the closing commit | If at most 1/3 of stake has decided it, the others get neither a quorum of blocks nor an attestation |
| Keep committing, and discard the later commits (the first plan) | Those commits reuse the next epoch's indexes in the log. They also raise the floor, and nobody serves them, so a returning validator cannot reach the head to vote |
| **Keep proposing, and commit nothing** | To peers it is an ordinary stall, whose memory bound and restart path exist. It costs one comparison per commit, and one wait for the evaluator at the last deadline |

Votes in blocks alone were not enough: a validator with a lost disk signs no block, and with one vote withheld the epoch
never ended. So the closing vote is also sent directly. It waits for a sync, because a certificate must imply that the closing commit can be fetched.

## A lost disk

The first round of an epoch needs no parents. So one validator can form the certificate, sign that round and lose its disk, while a
quorum still answers from the old epoch.

| Option | Assessment |
| --- | --- |
| Carry the signing floor across, since rounds continue | Safe. But after a restart or `recover` in the closed epoch every floor is above the first round, and nobody signs it |
| Recover again in every epoch | Adds a round trip, and up to 3 s, to each handover |
| **Do not end a recovery in an epoch that may have closed** | One condition, and no floor crosses |

## Faults found on the way

- While the committee stays the same, a certificate of the next epoch also verified for the closing checkpoint, through its
  successors. A peer could have used such a handover to stop a laggard with a false divergence.
- The archive can save a snapshot before the log has synced. A validator therefore syncs the handover before it leaves the epoch.
- The epoch's end was first folded into a batch's deadline. In 3 of 1,000 schedules the simulator saw a carried batch
  expire in the new epoch, long before its deadline. They are two fields now.

## Cost

The handover itself takes one sync, one message delay and the handover's sync: 7 to 55 ms locally, and 104 to 154 ms with 200 ms
round trips. The slowest receipts, 0.8 to 1.3 s, are probably (they were not traced) responses that arrive just before the close: they wait for the
closing commit, the handover and a commit of the new epoch. Checking them again in the new epoch would allow a receipt from
the DAG, about 0.2 to 0.3 s sooner. It was not built, because it would put the ledger's checks on the sequencer's thread.

These are the runs of `workloads/handover.toml` at 3e8063d, from version 1 to version 2, with 100 ms rounds. Validators and the generator shared 4 vCPUs of an
AMD EPYC, in the dev profile, and other work shared the disk. The change to version 3 has not been measured at this size.

| Network | From the close to the new epoch, ms | Slowest receipt, ms | Without an upgrade, ms |
| --- | --- | --- | --- |
| 4 validators, 2 million slots, 184,000 items/s | 7 to 55 | 778 to 1,339 in five runs | 350 to 421 in three |
| 10 validators in 5 regions with 200 ms round trips, 100,000 slots, 10,000 items/s | 104 to 154 | 1,044 to 1,164 in three runs | 381 in one |
