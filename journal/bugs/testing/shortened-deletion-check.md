# The check before deleting a file read shortened lists

**Found by** a model that wrote none of the product, by reading.

**Symptom.** The manual lets a provider delete a file once `provider slots` and `provider status` no longer name its slot. The first prints 100 rows and says so.
The second listed 20 challenges, and did not say that it omitted others. Deleting such a file gets its challenge slashed.

**Fix.** `provider status` says how many it omits, and the manual names `--csv` and `--json`, which list everything.

**Test.** `status_says_how_many_open_challenges_it_omits` timed out before the fix.

**Cost.** None.
