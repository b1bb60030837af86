# Copies of the list of owed slots kept it from arriving on a slow link

**Found by** a model that wrote none of the product. With 1 Mbit/s, a list that takes 5 s never arrived, and 10,000 of 10,000 slots were slashed with no fault.

**Cause.** Each hedge delay started another download, whether or not the first was arriving. The copies shared the link until each passed the fixed 10 s timeout.

**Fix.** A request times out on a gap, or when it falls below 4 KiB/s. A query starts another attempt quickly only during silence. While one is arriving, a single copy starts after half a poll interval, and is
replaced at doubling intervals; the attempt with the most bytes stays. A slow link so delivers at half its rate at worst.

**Rejected.** No copy while bytes arrive: a liar can send them too. A minimum rate: a liar can meet any that a slow link meets. One more copy per doubling interval without cancelling: by computation a list
of 4 minutes takes 30.

**Test.** `answer_that_is_arriving_gets_at_most_one_copy_and_no_timeout`.

**Script.** 0 of 10,000 missing.

**Cost.** A validator that drips its answer delays a query by 7.5 s instead of 0.7 s, and k such validators in a row by 7.5 s times (2^k - 1).
