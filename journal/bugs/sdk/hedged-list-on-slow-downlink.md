# Copies of the list of owed slots kept it from arriving on a slow link

**Found by** a model that wrote none of the product. With 1 Mbit/s, a list that takes 5 s never arrived, and 10,000 of 10,000 slots were slashed with no fault.

**Cause.** Each hedge delay started another download, whether or not the first was arriving. The copies shared the link until each passed the fixed 10 s timeout.

**Fix.** A request times out on a gap, or when it falls below 4 KiB/s. A query starts another attempt quickly only during silence. While one is arriving, a single copy starts after an eighth of a poll interval, and is
replaced at growing intervals; the attempt with the most bytes stays. A slow link so delivers at half its rate at worst.

**Rejected.** No copy while bytes arrive: a liar can send them too. A minimum rate: a liar can meet any that a slow link meets. One more copy per doubling interval without cancelling: by computation a list
of 4 minutes takes 30.

**A first version was wrong.** It took the copies in the query's order, and doubled the interval each time. A model that wrote none of the fix put six dripping validators with 2% of stake before three honest ones that had just
restarted: no honest one was asked in two periods, where the old code passed. Copies are now drawn by stake, and a page of owed slots may not exceed what the certified count allows. The daemon's cleanup, which
collected that list with no bound but 1 GiB, uses the same verified call. The tests are `many_validators_with_little_stake_cannot_hold_a_list_by_dripping_it` and `list_of_owed_slots_may_not_exceed_its_certified_size`.

The list of offers had the same fault as that of owed slots, and the same fix: 20,000 offers now arrive at 512 kbit/s.

**Test.** `answer_that_is_arriving_gets_few_copies_and_no_timeout`.

**Script.** 0 of 10,000 missing. The control passes.

**Cost.** A validator that drips its answer delays a query by about 2 s instead of 0.7 s. A copy is faulty with a probability below 1/3, and each such copy costs 1.5 times the last delay.
