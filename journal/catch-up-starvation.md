# Catch-up that faulty peers could starve

**How we knew.** About 45,000 schedules from seed 50,000, at 53d73b2, had 11 failures.

| Seeds | Cause | Change |
| --- | --- | --- |
| 55517, 66843 | An honest peer's "I have pruned that" earned the permanent penalty of a false answer. Peers that answered after up to 3 s soon ranked first | A refusal costs only the time that it wasted |
| 59457 | Peers replaced their snapshots faster than one downloaded, and preferring a snapshot suppressed the commits | After a failed snapshot, commits are fetched too. Tested together with the row above: all three seeds pass |
| 91430 | A waiting block's only source went silent. The honest peers were too far ahead to count as sources, and their history answers repeated that block | In a stall, a peer that is far ahead is asked for every missing parent. The seed's trace had already changed, so a unit test covers it |
| 89293 | See below | Striped history requests |
| 94950 | The reference ledger forgot a challenge 200 rounds after its expiry, and the product 200 rounds after the latest expiry allowed. They differ only when `retained_challenges` is reached | The reference was wrong |
| 61007, 65807, 77256, 74337, 81976 | Not traced. They passed at 4291e17, after a fix to commit ranges and a change to the lag check | |

**Seed 89293 took four attempts.** Fourteen of 17 validators fill their blocks and ignore history requests, and a response holds one block.

| Attempt | Result |
| --- | --- |
| Ask twice as many peers after silence | Still fails: two useful answers every 4 s |
| Ask silent peers last for 8 s | Still fails: one useful answer per round trip |
| Conclude that the check is wrong, and allow for the lowered response limit | Fails later and worse: the laggard fetched more slowly than the coalition produced, and no commit came for 69 rounds |
| Split the request by author, doubling up to 16 parts while an answer holds under 3 rounds | Passes, with the allowance removed again |

The third attempt was my mistake. The default limits have the same ratio: 33 blocks of 2 MiB a round against a response of 4 MiB.
Splitting by round instead was not built, because blocks more than 6 rounds ahead would be evicted while they wait for the first part.
A timeout at least halves the parts, so a slow link is not asked for much more than a second of data.

## A withheld history

At 371af70, one of 100,000 schedules failed. In seed 80693, one validator cited hundreds of full blocks that its peers lacked, and the transfer
took longer than the 11.4 s that the check allows. History answers kept repeating blocks that were already waiting.

| Attempt | Longest gap between commits |
| --- | --- |
| Repeat at once the queries that a full response omits | Over the limit, and 89293 fails again: the duplicates use up the peer's budget |
| **Omit waiting blocks from history requests** (c65ffcb) | 6.5 s; 9.2 s in 89293 |
| Both | Over the limit, on a trace with 60 withheld rounds |

Each attempt changes the trace, and with it the size of the attack, so the pass was no cure: at c65ffcb, 2 of 100,000 (6352 and 99012) fail in the same way.
The stall lasts as long as the transfer, and three attempts at a faster transfer only moved the failing seed.
Only a limit on the uncommitted bytes that a validator cites per author would remove it. That is now the [credit](reference-credit.md).

## A regression from these changes

The property test of corrupted traffic then left one validator behind. A peer that is far ahead was asked for the parent digests of the lowest
waiting block, which was an unacceptable twin, instead of those of its own block. History answers had hidden that until they omitted waiting blocks.
The query now names the source's own block. The simulator missed it, probably because its validators also catch up by commits.
