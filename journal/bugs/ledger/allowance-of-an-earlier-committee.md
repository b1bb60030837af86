# The challenge allowance kept the size of an earlier committee

**Found by** a model that wrote none of the product, by reading. Under congestion, each customer keeps four challenges a round over all validators, so each validator divides that by their number. Admission outlives an epoch, and took the number at its start.
After a growth from 4 to 100 validators, the founders allowed 25 times their part.

**Fix.** Admission takes the number from the ledger's epoch whenever it sheds.

**Test.** `rate_follows_the_size_of_the_committee` checks the division. No test congests a network across a committee change.
