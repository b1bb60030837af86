# Review: a market's life

A model that wrote none of the code taught the [audit](../docs/reference/audit.md#a-markets-accounts) the records and the lifecycle from the docs alone, and then tried as a user to make money move twice or escape.
It read Rust only afterwards, to fix what it had found. All runs had four validators and periods of 6 to 15 s on one loaded machine.

## The checker

| Option | Decision |
| --- | --- |
| Compare the commands with the test's own expected numbers | Rejected. On a busy machine the number of periods and slashes varies |
| Add the new operations to the load driver's model | Rejected. That model knows what its driver sent, so it cannot judge what the real commands send |
| Download all proofs, verify them against genesis, and replay the events from the registry | Chosen. It needs no knowledge of the run, so the same code judged every experiment below |

Every encoding matched its test vector and the live network at the first attempt. One thing cannot be recomputed from the logs: a challenge that was open when a withdrawal matured, and was answered later,
has raised the reserve and leaves no certified trace. The audit then checks only the upper bound, which is the side that prevents an escape.

The test doctors nine proofs, nine histories, and every cell and the row count of each table, and the audit must notice each.

## Wrong answers

| Finding | Cause | Fix |
| --- | --- | --- |
| `market refund`, repeated at once, exited with 1 and "rejected" instead of `applied_earlier` | `/v1/refunds` lists only certified refunds. The existing test waited for the certificate before it repeated the command | The command waits for a certificate of all that is committed. Counting `duplicate_refund` as success was rejected, because the earlier refund may have another provider or amount |
| A refund file with `provider` 0 or `amount` 50 silently refunded 100 to provider 1 | Both columns were ignored. That matters after `recover`, which gives the numbers of discarded slashes to new ones | A stated provider or amount must match. A refund that states neither still trusts its number |
| `provider maintenance --for 14s` exited with 0 during an interval of 12 s, so the documented `&& systemctl stop` would stop a daemon for longer than it is protected | A repetition ignored `--for` | A longer duration is refused |

The simulator's seed 6178 reported that an operation with the answer `sequence_used` had taken effect. The ledger keeps the results of a signer's latest 16 operations, as documented, and the checker lacked that limit.
It now has it, for that one rejection, and the seed passes.

The audit's `local` run had stopped seeing any false answer from its censor: 0 instead of about 400. The first guess, a change to the censor's certified receipts, was wrong. The false answers were `receipted` for dropped
challenges, and a new rule for validators that cannot sign a receipt had turned those into `not_ready` too. The rule now applies only if a receipt is needed, and the test is unchanged.

The doctored record `postpone_without_cause` once had no violation. The audit dates a period's announcement by the slashes of the period before, and one run had only 2 of those, because challenges had slashed the other slots already.
With none, the deadline has no upper bound. The test now doctors the first period after the restart that has such a slash, by the same amount.

## Errors in the docs

- The list of an event's rejections lacked `invalid_proposal` and `no_pending_proposal`, so a decoder would have failed at the first rejected proposal.
- `cancel_proposal` had no JSON names for its kinds.
- protocol.md said that it describes version 4. It and market.md said that `slash_amount` can never change.
- Nothing said that the numbers of slashes are reused after a recovery, that a refund is shown only once it is certified, or which providers `withdrawals` omits.

## What held

| Attempt | Result |
| --- | --- |
| A provider requests everything, stops its daemon, and has two open challenges at maturity | Exactly 800 of 3,000 were kept back, and all eight slashes were paid in full |
| A provider exits with two open challenges, or without ever proving | Each slash was paid in full |
| `withdrawals --paid` while half of the validators are stopped | Refused as stale |
| `recover` from backups, losing a paid withdrawal, a refund and a rotation of the market key | `withdrawals --paid` exited with 1. `set-withdrawn-total --paid`, run twice, took the amount once, and a second `provider exit` paid nothing |
| The kept and the lost refund, repeated under their names after that recovery | Each slash was refunded once. Both statements matched the audit |
| The signed rotation file of the abandoned history | Refused |
| A provider's key is rotated while its 20 slots get 280 challenges, and then half of the validators stop for 10 s | No slash |
| Operation files that are edited, truncated, in UTF-16, have a repeated or an unknown field, lack a signature, repeat one signer, or are submitted twice | Refused with the cause, or applied once. Two partly signed copies merge |
| `provider maintenance`, killed before and after its announcement | The repetition waits for the same interval |
| 50 generated variants and nine mistakes in the file of `--paid` | None was misread. A file with only its header means that nothing was paid |

## Not tried

- Certificates that stall while rounds advance, across a withdrawal's maturity. Only a halt was tried.
- A changed `slash_amount`, a debt, and a log that starts at a `migrate`.
- A recovery that loses the rotation of a provider's key, and the rotation of a customer's key.
- More than 1,024 slots, so the audit has verified no group with several chunks of slots, and no segment with several leaves.
- Validators that lie to these commands, and variants of the files for `refund`, `provider release` and `set-withdrawn-total --from-csv`.
