# How a node certifies and follows a restart manifest

**Problem.** The first `recover` let nodes that had lost their memory agree on a *cutoff* while they ran. That was a second agreement protocol: 462 lines of agreement, about 370 of plans, and
10 known issues that were its forks and halts. Its blocks and snapshots were told apart by timestamps, so clocks that were ahead, a repeated command or a restart at the wrong time each needed one more exception.
A manifest is derived offline, and version 5 signatures name the incarnation. This entry covers what is left for the node.

## The vote is an ordinary handover

The evaluator installs the manifest's state as if its last commit had closed the epoch, and votes. The code for handovers then aggregates the votes, stores the certificate and starts the next epoch,
with its existing order of syncs. While a restart has ended the follower's epoch, the sequencer does not run the proposer at all, which is the whole rule that a signer never signs in the old epoch again.

A separate phase before the sequencer starts was the alternative. It would have needed its own transport loop, status API and handover requests, and the simulator could not have run it.

## Which data a node may keep

| Option | Result |
| --- | --- |
| Keep a state that is a prefix of the new history | It needs the hash chain between the two, which a node lacks until it has backfilled, and a restored backup would keep a signing floor that it cannot justify. Not built |
| Discard everything, and exit | Old blocks are authentic to an empty directory. A faulty peer that sends one before the manifest arrives would cause the same exit after every start |
| **Keep only the verified handovers** | Chosen. After one move, the node knows the generation, and drops every older message. A test replays abandoned blocks to an empty disk first, and expects exactly one move |

The node replaces its process to move the data, since that ends every thread that holds a file. It does not rely on a service manager, except under `--control-stdin`.

A node that has voted for generation 2 must not join a certified generation 1. Its vote could still complete the quorum for 2, which would abandon what it had promised in 1. It waits, and `status` says for what.

## Finding the common epoch

A request used to name the asker's last epoch. After a restart that index can belong to an abandoned epoch, or to an abandoned generation whose base is below the new one's.
The request now lists the last known epoch of each generation. A generation's epochs form one chain, so that list tells exactly which epochs the asker knows. The answer runs from the first unknown one to the first higher generation.
Sending all handovers was simpler, but would exceed the message limit after about 300 epochs of 100 validators.

Catch-up answers were valid in any epoch. They are now dropped across generations: a summary of the new history would otherwise look like a fork to a node that has yet to learn of the manifest.

## What became of the known issues

| Issue | Now |
| --- | --- |
| No cutoff before version 4 or with backups, clocks ahead, a repeated `recover`, a split cutoff | Signatures name a random incarnation. `abandoned_history.rs` replays blocks, handovers and snapshots of up to two abandoned histories |
| An orphan block halts the recovery | The new epoch has an empty DAG |
| A restart during the agreement, or a survivor in an earlier epoch | There is no agreement. Power fails after each write of the handover in a test |
| A deadline just after the recovery | The ledger gives a whole window, so restarts of validators no longer matter |
| A backup serves abandoned verdicts | The record beside the key refuses it at the start. Without that file it equals a stopped node |
| A shared copy reveals the checksum seed | Bundles and exports hold no log file, and `apply` draws a new seed |
| Never ready after lost verdicts | `lost_history_ranges` |

Deleted with the cutoff: deferred promises, the fetch of uncommitted fragments, signing a lost leader round, the wait for claims before a snapshot download, and the distinction between a block that its author has sent and one that it has signed.

**Found on the way.** `Admission` signed plain receipts with the epoch in which the process had started. Since receipts name their incarnation, one after a restart would have named the abandoned one. It now takes the ledger's epoch.

## Only version 5 runs

A ledger of an earlier version is replayed but never extended, so the inline mempool, its replication and the transport of earlier releases are deleted.
`init` refuses such a genesis. A node that has one waits (`migration`) until a peer serves the manifest.
The limits `block_target_bytes`, `round_target_bytes` and `uncommitted_bytes` went with them. No format held them, but their removal changed the schedule of every simulator seed.
