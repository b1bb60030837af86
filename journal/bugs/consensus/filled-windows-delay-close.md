# Byzantine authors delay a close with evidence that witnesses must forward

**Found** by calculation in the project's own [work on the receive window](../../tenfold.md), and in a [review of consensus](../../review-consensus.md). It is partly fixed.

**How it shows.** Authors have valid evidence promised, never list it, and clear nothing. Each needed witness must then forward it before it clears the deadline. With 33 full windows and
1 Gbit/s links, that takes about 640 rounds. No deadline passes meanwhile, so nobody is slashed.

**Causes.**
1. A promise is what makes a receipt safe, and a witness cannot tell such an author from an honest one that crashes after its receipts.
2. A trace showed that all witnesses forwarded one signer's backlog in the same order. Each sent nearly all of it, so many holders were no faster than one.

**Fix of cause 2.** Each witness adds a private random offset of up to 32 rounds to a forwarded batch's position in its queue. What the others have forwarded is then dropped unsent. No format changes.

**Test.** In `witnesses_divide_the_forwarding_of_unlisted_evidence`, with 5 Byzantine validators of 16, a deadline would pass 16 rounds late without the fix, and on time with it.

## Attempts at cause 1

The table has the lag of `closed_round` with one Byzantine validator of four, 430 KB of proofs and links of 35 to 50 KB/s, over four seeds. The last column is a run without a fault, with 290 KB/s per author.

| Variant | Every witness has the evidence | One witness has it | Certified receipts, of 5,665 |
| --- | --- | --- | --- |
| Before | 35 to 66 | 50 to 150 | 5,665 |
| **Random order** | 19 to 42 | 52 to 159 | 5,665 |
| Random order, and holding back what a peer has just sent | 14 to 40 | 52 to 159 | not recorded |
| At most 330 KB of open promises per author | 26 to 55 | 50 to 109 | 5,665 |
| At most 170 KB | 0 to 6 | 9 to 25 | 5,288 |
| At most 80 KB | 0 to 1 | 0 | 2,439 |

A limit on promises works only where it is below an honest author's bytes in flight, so that most receipts wait for the commit. It is also below the largest submission, and would have to follow the slowest link. It was not kept.

**Nothing but such a limit can work.** Let a witness have promised a fragment that the other responsive validators deny having. The silent third may be honest and slow, and a third of the deniers Byzantine. Then a receipt
exists, so the evidence must count before the close, and every validator must download it. The coalition can give each witness different fragments. That needs little evidence, because a submission with one new proof
and 532 KiB of counted ones has one signature. So a close can need 33 × 67 windows, or 5.9 GB, through each downlink. To fit those in the 30 rounds from overdue to ten after the due round, a window may have 170 KB.

That also rules out two designs, which were therefore not built: listing a foreign fragment without a second copy, and handing the evidence to peers that broadcast it.

`evidence_that_all_witnesses_hold_delays_the_close_by_at_most_half_an_upload` bounds what remains. Its first form also measured the 20 rounds after the start in which nothing is cleared, so no fix could have passed it.
Its four runs are 42, 34, 32 and 19 rounds late. The two of `evidence_of_a_sole_witness_delays_the_close_by_at_most_one_and_a_half_uploads` are 142 and 63 rounds late. Each run has its own assertion, so that a maximum hides none.

## A moved deadline

The delay in `deadline_passes_although_overdue_promises_fill_the_windows` has another cause. Honest proofs wait behind forwarded ones, count as delayed, and move the deadline by about 88 rounds: in 9 of 40 seeds before the fix, and in 5 with it.
Not marking forwarded evidence as delayed changed nothing in 8 seeds. A coalition also needs no full window: listing its own clients' proofs late, marked as delayed, moved the deadline as far in 7 of 8 seeds. No validator can tell that from the backlog for which the rule exists.

## The ranking

The ranking is public, so a coalition can wait until it leads a series of anchors. Four of them delay a close by 14 rounds (`coalition_delays_the_close_by_three_rounds_for_each_anchor_that_it_leads`). A secret ranking was not built, because it does not
remove that. A coalition that splits every vote that it can leads the next three anchors too in 1 of 27 attempts, and only decided leaders change the reputation.
