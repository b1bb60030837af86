# The benchmark's check of postponements

**Problem.** A [review](review-version-3.md) found that `bench` accepted almost any postponement. One slow receipt anywhere in a run, or any outage during the period,
allowed a whole period plus 96 rounds. A fault before the announcement allowed any deadline, and saturation was the validators' own claim. The check also had a false
alarm. On a starved machine, `crashes.toml` failed in two of five runs with a late close, because the check lacked one legitimate cause: validators still queue evidence that they admitted in time.

| Option | Result |
| --- | --- |
| Recompute the ledger's rule | It needs every fragment's `is_delayed`, which no API serves. The simulator's reference ledger already does this |
| Bound the deadline by the generator's slow answers alone | A proof can count up to 104 rounds after its receipt, so this allows 200 rounds after any slow one. At 16,700 submissions a second, some answer is slow in every round |
| **Also bound it by the rounds in which proofs counted** | Chosen. The monitor polled `proved_count` anyway, and a missed poll only widens the bound |

The generator now records the longest wait of the evidence that started in each round. [docs/reference/benchmarking.md](../docs/reference/benchmarking.md#causes-of-late-deadlines) has the resulting rules.
`check/deadline_tests.rs` shows for each one the largest postponement that passes, and that the next checkpoint fails.

| Run, with periods of 600 rounds | Postponement allowed before | Now |
| --- | --- | --- |
| A slow receipt, and the last proof counts 10 rounds before the deadline | 696 | 0 |
| The same, and it counts 5 rounds before | 696 | 91 |
| A validator is down in rounds 100 to 400 | 696 | 0 |
| Hostile providers, and a tenth of the proofs counts late | 696 | 156 |
| Bad votes in rounds 30 to 200, after the announcement was due | Any | 0 |
| Saturation while every answer is fast | 96 after its end | A violation |

**What it still cannot see.** Where a round trip to a quorum exceeds 150 ms, the generator's record confirms any claim of saturation. Checkpoints do not show a challenge's announced deadline,
so only the simulator checks the limit of 32 response windows.
