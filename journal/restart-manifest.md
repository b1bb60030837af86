# The restart manifest

## The problem

Two things needed a way to end an epoch from outside.

- `recover` was a second agreement protocol of 2,258 lines, among nodes that had lost their memory. Ten known issues were its forks and halts.
- Four protocol versions ran live. Networks of versions 1 to 3 kept their wrong verdicts until they had scheduled each version in turn, and the validator had 24 branches on version flags.

## Options

| Option | Result |
| --- | --- |
| Repair the cutoff agreement | Rejected. Its adoption rule already had 87 lines of exceptions, and each repair had caused the next issue |
| Keep scheduled handovers from each old version | Rejected. It keeps every old live path, and the first period of the new version still has an old seed |
| A new genesis from an exported state | Rejected. The chain id would change, which voids signed evidence, credentials and market journals |
| The last certified checkpoint as the base | Wrong. A deposit is `applied` at its commit, and votes in flight could certify a conflicting checkpoint |
| Void the open period | Wrong. A cheater escapes, and the formats would certify an unanswered challenge as `answered` |
| Trust the commits in an operator's log | Wrong. One Byzantine preparer could invent commits, since a commit has no signature |
| Signed exports, and a quorum of them | Not needed. Each validator checks the bundle against its own log before it votes, so the vote is the signature |
| **One closing checkpoint, derived offline and certified like any handover** | Chosen. The node needs only to start at the closing vote |

## Decisions inside it

**The refusal is by effect.** `apply` does not compare sets of fragments. It asks the base's ledger whether any own submission would still count. So the bundle needs only the submissions that
counted, and one rule covers blocks of versions 1 and 2, their promised prefixes and fragments. Market operations are the exception: a rival for a used sequence number has no effect
any more, but may be the one that an absent validator confirmed. The bundle must therefore know it, which forces `--select-operation`.

**Replay verifies every client signature.** A node's own replay trusts the logged list of ignored blocks. No certificate covers that list, and a checkpoint does not show a pending deposit of a
provider without offers. So a preparer could have dropped a deposit by marking its fragment as ignored.

**`export` and `prepare` do not open the storage.** `Storage::open` truncates a torn tail, repairs the history and raised the format version, which locked out b134e3c.
A read-only reader keeps the way back open until `apply`. It needs no history, because the newest certificate is also in the logged blocks.

**`apply` copies the history.** Editing it in place would save the space, but the replacement would not be atomic, and the old files would not be kept whole. The first plan took the rename
of the staging directory as the atomic step. An old binary could then still have started on the old files and signed, after which the next start would have completed the replacement and voted.
Replacing `identity` does both at once.

**A migration may start from the latest version**, although the command refuses that. Otherwise no simulator or lockstep test could run one, once the old live paths are gone.

**Sequence numbers are stored as skipped ranges**, one per recovery, instead of one number per retained operation. That adds 16 bytes to a snapshot instead of 512 KiB.

## What the tests found

- A backup of an abandoned history whose checkpoints all preceded the bundle's snapshot was accepted, and its verdicts filled a gap in the history. Commit digests can be compared only
  where the logs overlap. The check now also asks the bundle's handovers and cutoffs about the own checkpoints.
- The reverse case followed from reading that fix: a recovery that returns to a longer abandoned history would have dropped a later incarnation without `--abandon-checkpoint`, because its indexes were lower.
- The stored network of version 4 needed four attempts to get a pending deposit. A `market` command signs only after a read barrier, which a stalled network never gives, and after a restart the old
  release never ordered the deposit at all. It is in the logs, and only `migrate` applies it.
- An independent tester found that a recovery from an old backup slashed an honest provider: the market had released a slot, the provider had deleted the file, and the reopened period owed it again.
  Repeating the release did not help, because it acts from the next period. Removing the owner at once would erase the provider's proof bits, and marking the slot as proved would certify a false verdict.
  A separate operation would keep routine releases exact, but a market in an emergency would have to know of it. So every release waives its slot for that one period. The price is that a cheater whose
  slot is released in that hour escapes one slash.
- The same tester reused a generation. After a first recovery every directory and record was lost again, and only `--certificate` showed generation 1. The command read the certificates of those files, but not their checkpoints.

## Cost

The wall time on three cores of a busy machine, with the dev profile. ad9a83b ran the large network with 2 million slots, 7,000 proofs and 1,000 challenges a second, and was killed mid-period.

| Network | `export` | `prepare` | `apply` | Export file | Bundle | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| Stored, 11 slots | 0.9 to 1.4 s for all steps of four validators | | | 39 to 97 KB | | |
| Large | 1.5 to 1.9 s | 3.1 s | 2.6 s | 0.7 MB | 11 MB | 357 MB |

An import verifies one certificate per checkpoint, on all cores. That has not been measured on a long history.
