# An acceptance that had taken effect got the final rejection `unauthorized_key`

**Found by** a model that wrote none of the product, by reading, while it looked for the cause of three random schedules of 16,400 that reported such an acceptance.

**Cause.** A provider accepts its own slot again after a release, which leaves no trace once the period has closed, so the ledger answers a repetition with `undecided`.
The provider then rotates its key. Admission replaced every result but a known one with `unauthorized_key`, although that reason says only that the item cannot take effect any more.

**Fix.** A rotation overrides no result by which the ledger says that it does not know: `undecided`, `sequence_used` and `too_late`. The last two also stand for results that it has forgotten. No rule changes, so version 5 is fixed too.

**Test.** `acceptance_that_took_effect_gets_no_final_rejection_after_a_rotation`.

**A wrong guess.** That was not the cause of the three schedules, which passed on the current code with and without the fix. On the released code with only this fix, all three still failed.
A trace showed that each acceptance was ordered without collateral, was rightly refused under the replaced key, and then counted under the new one. The checker took both copies for effective, which was [already corrected](../../simulator-findings.md). They are stored as `acceptance_that_is_rejected_for_its_key_counts_only_under_another`.

**The other three schedules of that run** also fail on the released code.

| Seed | Symptom | On the current code |
| --- | --- | --- |
| 730010877 | A validator never catches up, with segments of 16 items | 9 of 60 timings failed before, and none now, probably because small segments are fetched together |
| 1730001855 | An epoch never ends | It still fails in 60 of 60 timings. Its links were sized for one founder, and it passes with the rate that the generator now gives its committees. It is an expected failure of the known issue of nearly full links |
| 1730001383 | A heap exceeds its limit | A wiped validator holds 2.0 to 2.3 MB, against a limit of 1.8 MB that was set for 5 founders, whose committee grows to 17. The product is unchanged: the generator now sets the limit for the largest committee, and the schedule is stored with that |

**Cost.** A repetition of such an acceptance under the replaced key is `undecided` for the rest of one period.
