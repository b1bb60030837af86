# An independent test of committee changes

A model that wrote none of the code followed docs/guides/committee.md as a new operator, and then looked for wrong answers.

## Method

Each scenario ran the release build as separate processes on loopback, with one directory per operator, four founders, `merkle` proofs and periods of 120 rounds (12 s).
Provider 0 had a real daemon and must never be slashed. Provider 1 never proved, and must be slashed once per slot and period. Provider 2's daemon was stopped and restarted.
Most scenarios also challenged providers 0 and 1 every 3 s. The oracle was `proofledger slashes`. Scenarios that need deadlines to pass without daemons set `heartbeat_sample_size=0`.
Each ran one to three times, without load, on two shared cores. The fixes were checked with a development build.

## What failed

| Find | How it showed | State |
| --- | --- | --- |
| A `recover` from a backup that precedes a committee change gets honest providers slashed | After a join, and even after `--set-stake 0=110` with the same keys, daemons refused the manifest and missed every period. The documented remedy, a genesis file without the handover, did not help, because the daemon also stores it in `committee-v1.json`. `recover` gave no warning. The control, an abandoned parameter change, slashed nobody | Mitigated. `apply` refuses if it sees the change, the daemon's error names the remedy, and a daemon that follows it is not slashed. Without evidence of the change `apply` cannot refuse: a known issue |
| `verify` accepted a forged miss that the genesis file contradicts | A retired quorum, on copies of its state, certified a miss of provider 0 at checkpoint 24. The updated genesis file held the real handover at checkpoint 24. The exit code was 0, with `REPLACED COMMITTEE` | Fixed: `FORK`, exit code 1 |
| Two conflicting handovers were `NOT PROVED` instead of a `FORK` | The order of the files decided which history was printed as valid | Fixed, in both orders |
| The fix of those two made `verify` report the genesis file as `ABANDONED` | It now compares the file's handovers with every manifest. After a recovery that abandoned only a parameter change, current evidence went from exit code 0 to 1, even after `update-genesis`. A manifest that only a replaced committee has signed causes the same report, where `FORK` would be right | A known issue. Untried fix: compare the genesis file's handovers for forks only |
| With a genesis file that has an abandoned committee, `update-genesis` and `status` succeed without a warning | `certificate` fails with the same file | A known issue |

The lesson of the first find is general: a remedy that says "replace the file" must list every copy of the state that the file seeds.

## Where the docs left an operator stuck

All of these are now in docs/guides/committee.md.

- `membership` is `consensus.membership`, and `observer` was missing from its values.
- `update-genesis` asks only the APIs in the file, even in the directory of a running validator. Once the founders had left, it failed for the validators that had joined with the original file.
- A validator or a daemon that was stopped while all validators that it knew left reports only a missing quorum or refused connections. An updated file and SIGHUP brought each back within 3 s. The messages still do not suggest that.
- An observer that three of four validators listed became `isolated` when one of them rotated its key. An unlisted observer logs only `HandshakeFailure`.
- "It lapses if that committee changes first" holds only before the proposal is ordered. A pending parameter proposal outlasted a change.

Two smaller points remain. `recover prepare --certificate` accepted a certificate beyond its base, which only `apply` refused. `operation submit` of a proposal that was applied and then cancelled prints "The operation is applied", although nothing is pending.

## What held

| Scenario | Result |
| --- | --- |
| Join, rotate a key, move, leave, change `slash_amount` and start an observer, on one network | No slash of provider 0, whose daemon was never restarted. Provider 1 was slashed in every period |
| A miss in the period that ends an epoch | Slashed once, by the old `slash_amount`; the next period by the new one. Across two boundaries, all 23 closed challenges to provider 0 were answered, and all 23 to provider 1 were missing |
| A daemon that was stopped through three changes | It proved in the period of its restart, with the original genesis file. It was slashed only for the periods in which it was stopped |
| Every founder replaced, and every member moved | The daemon followed, and restarted from its state directory with the original genesis file |
| A retired quorum on copies, at the old addresses | Daemons with a state directory, and commands with the updated file, ignored it. Its certificate beyond the handover was `NOT valid`. With the old file, commands believed it, as documented |
| The same with its own handover, `recover --generation 7`, and the API address of a stopped member | Members, a member on an empty directory, daemons and verified commands ignored it. `status --validator` showed its view, which is unverified by design |
| A candidate killed in the last 8 rounds before the boundary | The change waited one period |
| A candidate that loses its disk early, at the boundary, or just after it | `uninitialized_candidate` in the first case. Otherwise it recovered as a member within 12 s |
| `recover` after two changes, with two of four disks lost | Exact slashes, with the old and the updated genesis file |
| Proposals that are under-signed, edited, replayed, lapsed or empty; a repeated or former key; stakes of 0 and 2^64 - 1; half of the stake leaving; invalid parameters | Refused with the cause, or without effect for a replay |
| Evidence of five periods and three epochs; evidence without its handovers; an edited genesis file | Valid with both genesis files; `NOT PROVED` with the old file; refused |
| A joined validator equivocates and is removed | The proof was served and verified before and after the removal |
| A second node with a validator's key; an observer with one | Both refuse to run |

## Wrong guesses

The first retired quorum certified no miss, because no daemon sent it heartbeats and so its deadlines paused.
The second did not fork, because one founder had stayed a member and the copies could reach it. They fetched the real handovers, and reported that they had left.
Only the third, on other ports and without heartbeats, forged evidence.

## Not tried

- Load, power loss, lossy links, TLS, DNS names and the rule on private addresses.
- `compact` proofs, more than seven validators, an authority with several keys, and a change together with an upgrade or `migrate`.
- Invalid proposals that bypass the command's checks, so the ledger's own checks were not reached. Byzantine candidates and leavers, and censors at a boundary.
- Receipts across a boundary, `report`, `history export`, the explorer, withdrawals during a parameter change, and whether a new `eviction_miss_count` evicts.
- An abandoned change with heartbeats enabled. The pause should delay those slashes until `max_pause_rounds`.
