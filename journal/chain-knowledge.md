# What a machine knows of the chain

**Problem.** Three bugs had one cause: [a migration from backups](bugs/recovery/migration-accepts-backups.md), [dropped certificates](bugs/recovery/recover-drops-certificates.md) and [a generation that was used twice](bugs/recovery/recover-ignores-genesis-file.md).
`migrate`, `recover prepare`, `recover apply` and `recover --config` each read their own subset of six sources, and each subset had a hole.

| Source | Before: `migrate` | Before: `recover` |
| --- | --- | --- |
| `.restart` record | Raised the generation | Raised the generation |
| `.period` record | Ignored | The period and the committee, but not the generation. A damaged one was skipped |
| The genesis file's handovers | Ignored | The committee, but not the generation. With `--config`, only the first file |
| The exports' statements | Ignored | The period, but not the generation |
| The bundle's handovers beyond the base | Ignored | Ignored |
| `--certificate` | | Only if the founders had signed it |

**Options.**

- Patch each hole. The table shows more holes than were reported, and each new source would add a row of them.
- Merge all handovers into one chain. The sources can be of different histories, such as a genesis file with an abandoned handover, and a chain refuses that.
- **Chosen:** `ChainKnowledge::collect` builds one chain per list of handovers, authenticates each certificate against any of them, and returns maxima. Both kinds of restart compare only that with their base.

**Decisions.**

- A certificate that cannot be authenticated is an error. Counting it anyway is the safe side for the period, but a forged generation could exhaust the step of 1,024, and its committee would stay unknown.
- Retired keys can pass, because the chain of genesis is among the chains. That can only raise the generation, waive slots or cause a refusal.
- A migration cannot refuse on the `.restart` record alone, because split votes leave the same record. It refuses if the record is ahead of the *directory*, which after split votes holds the applied manifest.
- A late validator may have a genesis file that already holds the manifest which it applies. `apply` therefore reads that file only up to that manifest.
- The node uses the function only for its advice on a directory of an earlier release. It must not call a directory stale because the genesis file is newer: a validator that was merely stopped has broken no promise.

**Not done.** Adding the genesis file's handovers to the bundle would let a recovery continue from a closed epoch whose handover only that file has. But a later manifest in the file would then forbid a recovery from the history that it abandoned, even if no other is left.
