# Each small key had a whole equivocation budget

**Found by** a model that wrote none of the product, as what remained of [empty blocks that filled memory](empty-blocks-fill-memory.md). The growth in a stall comes from the project's own records.

**How it showed.** Ten keys equivocated, and sixteen others each cited 1,010 of their blocks per round. With 6% of stake they took 528 MiB at every honest validator.

**Cause.** The [budget](../../equivocation-budget.md) was 4 MiB for every citing block, whatever its author's stake. In a stall, every waiting block also got the whole growth.

**Fix.**
1. An author gets six times its share of the stake of 4 MiB, and at least 8 of the largest blocks. The budget is still a property of the block, so validators agree on it.
2. A quorum can need the smallest honest validator, which may have cited much before an exposure. So a stall doubles the fractions every 500 ms. That doubling ends with the next commit.
3. All blocks of one author share one growth.
4. Copies and conflicting blocks past 256 in one response are skipped before their signatures are checked, and are charged 2 µs instead of 20.
   Without that, the peer budget slowed the original scenario's flood of refused blocks so much that the script ran past its own limit of 512 rounds.

**Tests.** `small_keys_do_not_multiply_the_equivocation_budget` was an expected failure in version 2, and now runs in the latest version. `small_key_exceeds_its_budget_while_a_quorum_needs_its_block`,
`waiting_blocks_of_one_author_share_the_growth_of_the_budget` and `copies_past_the_limit_of_a_response_are_not_verified` cover the other three parts.

**Result.** The peak in the original scenario fell from 528 to 76 MiB.

**Cost.** An exposure can stall commits for about 0.7 s if a small, needed validator had cited more than its budget: 245 KiB at the average stake of 100 validators. Before, that took 4 MiB.
A tree of conflicting blocks is fetched in one round trip per 256 blocks. In versions 1 and 2 the minimum exceeds 4 MiB, so the budget is still per key.

**Growth in a stall.** A long stall still grew the budget of each key by 10 MiB a second. These were rejected on paper:

| Option | Failure |
| --- | --- |
| A hard limit | An honest validator accepts up to the limit from each of k keys, and cites them. They then expose themselves, and its block costs k limits. If the quorum needs it, the chain halts for good, because only commits end an exclusion |
| Growth in proportion to stake, without the doubling | A needed validator with 0.2% of stake takes over 40 s for 6 MB, and a smaller one arbitrarily long |
| One growth for all keys together | The coalition's keys dilute it, so the stall is k times as long and admits the same bytes |

A hard limit of 56 MiB on the growth was then tried. The expected failure's DAG stays below its bound, but the needed block is never accepted, and that test now asserts that it is.
Its execution is also legal with an honest author, which cited each block of the chain for a quorum.

No rule tells a needed honest key from a Byzantine one, so some key must be able to get any amount. But only the limit must be infinite, not the rate. The growth is now linear up to the key's part of 1 GiB, and logarithmic beyond, like the DAG in a stall.
For 33 of 100 equal keys, an hour of stall takes 3.0 GiB instead of 1.1 TiB (computed). The cost falls on a needed validator that has cited more than its part, 10 MiB there: 40 MiB take 19 s instead of 4, and 80 MiB 15 minutes.
Its [credit](../../reference-credit.md) lets it cite that much only after 12 s and 24 s without a cheaper quorum. `known_issue_stall_raises_the_equivocation_budget_without_a_limit` failed first.

## Receive windows

Receive windows are still per key too, and signed duplicates can fill them (`known_issue_small_key_can_fill_a_whole_receive_window_with_signed_duplicates`).

**A fix was tried and reverted.** It limited a window to six times its author's share by stake, and to at least two of the largest fragments. The smallest key then got 0.5 MB/s, and that test passed.
But a model that wrote none of the product had a daemon reach only an honest validator with 0.03% of stake. On idle links, 48 responses a second counted, and about 3,000 of its 6,000 slots were slashed.
With equal windows, none is. An honest slash is worse than the duplicates, whose total the windows already bound.

| Rejected on paper | Failure |
| --- | --- |
| A smaller window only after duplicates | A client causes them at an honest author, by sending the same evidence to two validators at once. That restores the slash |
| A slower reopening for submissions that change nothing | One new proof makes a submission of 532 KiB useful. Counting by item instead throttles an honest witness that must forward such submissions |
