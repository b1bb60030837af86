# Colluding customers could exclude every other customer

**Found** in the project's own work on [the limit on openings](customer-slashes-honest-provider.md) and on [shares](../../share-limits.md). Neither part had a script.

**How it showed.** 128 customers could keep a provider's reserve of openings full, so that nobody else could challenge it. While a validator shed challenges, 16 customers could
use up its allowances: in a unit test, another customer got 0 of 1,000 through.

**Cause.** Both reserves had a fixed total that went to whoever came first.

**Fix.** Above the first reserve of openings there is a second, open to one group of customers in each response window, by identifier. Nobody can take another customer's turn, and the
rate of responses stays bounded. The allowance now charges each challenge by the number of customers that are using it, so their rates sum to that of 16. The total
allows that of 20, which leaves room for a customer that has used nothing.

| Option | Why not |
| --- | --- |
| One opening for every customer at any time | The responses that a provider owes would grow with the number of colluders |
| Count the refused customers as users | They are refused before their signature is verified, so anybody could lower everybody's share |

**Tests.** `colluding_customers_cannot_keep_another_from_challenging_a_provider`, and `more_flooders_get_no_more_challenges_through_and_leave_a_share`, whose earlier form asserted the 0. The scripts of the limit and of the saturation still pass.

**Cost.** The most responses that a provider can owe grow by a fifth. A saturated validator admits up to a quarter more challenges, and keeps one entry for each registered customer that is using its allowance, instead of at most 512. With 2,000 customers and a provider that is under such
an attack, a customer can wait 32 response windows for its turn. Many flooders that start together still hold the allowances until each has been charged.
