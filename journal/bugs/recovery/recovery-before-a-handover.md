# A recovery from before a committee change got honest providers slashed

**Found by** a model that wrote none of the product. It restored backups from before a change of stakes, and the daemons refused the restart, as they must: to them, it equals a retired quorum's forgery.

**Cause.** `apply` knew of a change only from the genesis file or the directory, and both were old. The grace then ran out after one response window. A lost release had the same shape: a provider had deleted the file, and the market had 60 s to notice.

**Fix.** Both are things that take effect when a period opens, so both need a lost period, and the records beside the keys already tell whether one can be lost.

- The record also names the epoch that the key has voted for, written before the vote for the handover. `apply` refuses a base with an earlier committee.
- If a period may be lost, the default grace is unlimited. That covers lost records too, and the market's `end-grace` was the last documented step anyway. `--abandon-committee` needs that grace.

| Rejected | Failure |
| --- | --- |
| Clients follow a manifest that over 1/3 of their latest committee has signed | A retired quorum and one misled operator would take over the chain. It also does not cover a replaced committee |
| The operator states that the committee is unchanged | A flag that every recovery needs gets passed by habit |
| The committee in the signed statement | Only the signer's own refusal matters for the intersection of quorums, so the format need not change |
| 24 periods of grace, as in a migration | Any limit is a guess at when the market looks |
| No slash until a provider has shown that it follows | A cheater stays silent |

**Cost.** Until the market ends the grace, nothing is slashed or challenged. `status`, the explorer and `challenge` say so.

**Not fixed, because it cannot be.** A slot that leaves in the reopened period is waived. The guarantees now state that bound, outside their assumptions.

**Tests.** `recovery_before_a_committee_change_is_refused_or_slashes_no_daemon` and `lost_release_causes_no_slash_however_late_the_market_repeats_it` failed first.
