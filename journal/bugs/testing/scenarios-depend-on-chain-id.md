# Two simulator scenarios passed only for some chain ids

**Found** when version 4 became the default. The version is part of the chain id, which decides the ranking, so every scenario got another input. Two failed.

Twelve seeds of each, in both versions:

| Scenario | Version 3 | Version 4 | How it fails |
| --- | --- | --- | --- |
| `deadline_passes_although_overdue_promises_fill_the_windows` | 1 fails | 3 fail | The period is postponed by about 90 rounds without a saturated commit. Probably a delayed proof counts in the last 10 rounds, which the rules allow |
| `rounds_slow_down_until_distant_validators_can_clear_the_deadline` | 2 fail | 3 fail | A deadline has not passed 60 s after it was due |

The skeleton of version 4, which had no new rule, failed the same two. Both were then kept in version 3, with the input that they always had.

The second needed a coalition that clears nothing, `gc_depth = 3`, and needed validators behind links of 2 s. It is [fixed](../consensus/slow-rounds-relapse.md#the-first-close), and its scenario runs six seeds in versions 3 and 4.

The first has two counterparts in the latest version. One measures the close from the certified deadline, which a delayed proof may move by up to 96 rounds. The other measures it from the original deadline,
and is an expected failure: the rules allow that move, but a coalition caused it.
