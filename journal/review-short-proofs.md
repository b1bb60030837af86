# Review of the banded tuple tree

**Verdict:** the format of [short proofs](short-proofs.md) passes unchanged, and may be the default for files of 1 MiB to 8 GiB. That has two conditions, which change no byte of it:

1. The product must not treat a tuple commitment as checked unless the file's owner has computed it. [A provider can forge its tuple root](#a-forged-tuple-root).
2. The docs must not call 91% a lower bound at a loss of half. The best attack is detected with 94.2%, but [no bound proves 90% for every loss](#the-bounds).

A model that had not written the design did this review, with [its own implementation](../experiments/short-proofs/review). That implementation follows the specification, and reproduces the tuple commitments of both test vectors
from the file and the keyed commitment. So the specification is complete. Statements about the product's commands and daemon come from reading their code before it landed, and were not run.

## Deletion

All figures are the percentage of tuples that detect the loss. The provider has every hash for free. The worst size is 1,310,728 bytes, or a power of two times 1,310,720 and one symbol:
it has the fewest rows, 1,300, and 1.5% of them are padding.

| Loss | 0.01% | 0.1% | 1% | 5% | 10% | 30% | 50% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 samples (computed) | 0.08 | 0.80 | 7.7 | 33.7 | 57.0 | 94.2 | 99.6 |
| Required | 0 | 0 | 5.7 | 31.7 | 55.0 | | 90 |
| The design's own attack | | | 14.0 | 46.2 | 66.0 | 89.2 | 94.6 |
| **Best attack of this review** | **0.17** | **1.65** | **13.7** | **45.7** | **64.7** | **88.0** | **94.2** |

The losses of 5% and 30% were searched on whole rows only. The search is heat-bath annealing that rewards a tuple with `k` lost units by `softness^k`, and lowers `softness` to 0.
That reward matters at a loss of half, where almost no single change repairs a tuple: plain annealing stops at 97.0%.

| Attack | 1% | 10% | 50% |
| --- | --- | --- | --- |
| The first 10% of a real file zeroed, with every opening verified | | 88.6 | |
| The second eigenvector of the rows, cut at a threshold | 16.2 | 74.9 | 99.9 |
| Whole rows (13 rows are 1.016%) | 14.0 | 64.8 | 94.2 |
| Symbols, from the eigenvector | 13.7 | 65.3 | 94.5 |
| Symbols, after half of the loss in whole rows | 13.7 | 65.2 | 94.5 |
| Symbols, from the best rows | 13.7 | 64.8 | 94.4 |
| 41,943,048 bytes, where a row has only two pages, on pages (1.016%) | 14.0 | 64.7 | 94.2 |
| All three levels, with pages scaled to 16 symbols, from rows of two densities | | 64.7 | 94.3 |
| 2^20 or 2^33 bytes, which both have 2,060 rows, on rows (0.977%) | 13.7 | 65.0 | 94.4 |
| 1.5 GB, on its 92,160 pages | 13.9 | 65.1 | 94.3 |
| Whole rows with a short search, for 200 keys: mean; deviation; least | | 65.18; 0.18; 64.69 | 94.42; 0.07; 94.23 |

I expected mixtures to beat whole rows, because the bound is weakest for them. They gain at most 0.4 points. The symbols of files above 1.4 MB were not searched.

### Attacks that failed by argument

| Attack | Why it fails |
| --- | --- |
| Parities, stored hashes, parts of symbols, and a search within the period | The design's counting argument holds. The provider can test each opening against the root, so its state decodes to all symbols of the tuples that it answers. Time does not enter. The public root and salt are worth 32 bytes |
| Grinding the file or the key | The key is a hash of the file, so only the owner can grind, and a colluding owner can commit to zeros. A margin of 2^128 instead of 2^40 lowers the bound for whole rows by at most 2 points |
| Correlated shuffles | Every shuffle and mask has its own domain and index. The stream's input has 9 bytes, and that of the leaves' mask has none |
| The bias of the shuffles | A step is biased by at most 2,560 / 2^32. All row shuffles together change any probability by a factor of at most 1.016 |
| The bias of the selection | A 64-bit word modulo fewer than 2^31 tuples is biased by under 2^-33 |
| Published openings, with `mask_key` | A proof reveals 160 bytes, against 256 today. Whoever archives them stores a copy of the file |
| Published openings, without the key | At 2^20 bytes, replay answers 6.4% of the proofs after a year, and 49% after ten. That falls in proportion to the size, and the archive is larger than the file |

## The bounds

The mathematics of `bound_detection.py` is right. My whole-row bound uses the exact distribution of a layer instead of Chernoff's method, and is up to 2 points higher. My two-level bound agrees with its two densities, less the padding.

| Bound, with the most padding | 1% | 5% | 10% | 50% | Covers |
| --- | --- | --- | --- | --- | --- |
| Whole rows, exact | 12.8 | 43.7 | 63.0 | 93.3 | All sets of rows, for all but one file in 2^40 |
| The same, for one in 2^128 | 11.2 | 41.7 | 61.3 | 93.0 | |
| Two levels | 11.0 | 40.0 | 58.5 | 90.7 | Two densities of rows with many units |
| **Three levels** | 11.0 | 38.2 | 55.8 | **89.2** | Two kinds of rows, and two densities of pages |
| Spectral | 4.8 | 21.0 | 35.9 | 83.3 | **Every loss**, if the second eigenvalue is at most 78 |

**Three levels.** A file above 40 MiB has independent shuffles of rows, pages and symbols, and the union bound pays for each. With a rate `r` and a tilted density for each level:

```
group_score = log(1 + (e^r1 - 1) * product of the pages' u) / r1
band_score  = log(mean of exp(r2 * group_score) over the kinds of pages of the band's rows) / r2
q <= log(mean of exp(r3 * band_score) over the kinds of rows) / r3 + symbol_cost / r1 + page_cost / r2 + row_cost / r3
cost        = width * KL(density, tilted density) + width / layer_count * entropy(density)
```

The weakest case at a loss of half marks 51% of the rows. They have 87% damaged pages and the others 17%. A damaged page loses 87% of its symbols, and another 8%.
More kinds would probably lower the bound further. The attack that starts from rows of such densities ends at 94.3%, so I attribute the gap to the union bound, and not to the layout.

**Spectral.** By Tanner's bound, any fraction `f` of the symbols touches at least `400 f / (e + (400 - e) f)` of the tuples, where `e` is the second eigenvalue of `A^T A`.
A random graph of these degrees has about 76. Power iteration, which converges from below, gave at most 76.9 for 200 keys on rows, and 75.9 on pages and symbols.
This proves the requirement only for losses up to about 0.7%.

**The gap stays open.** I tried to add the entropy inequalities of the levels, which loses the dependence between them, and an interpolation to a fully random graph, whose terms have the wrong signs.

| Layers | Three levels: 10%, 50% | Spectral: 50% |
| --- | --- | --- |
| 20 | 55.8, 89.2 | 83.3 |
| 22 | 57.4, 90.1 | 83.9 |
| 24 | 58.7, 90.8 | 84.4 |

I do not recommend more layers. They lift one family of losses above 90% and still prove nothing for all, and 24 would cost a fifth more passes, which is the design's weakest side.

## Soundness

### A forged tuple root

Nothing links the two trees except the computation of whoever commits. A provider that supplies the commitment can put the root of a tree of zeros beside the real keyed commitment.
It then passes 131,840 of 131,840 proofs without the file. While it has the file, responses, extents and the check of `mask_key` succeed too, because they accept any `tuple_root`.
Only challenges would show a later loss. With a keyed commitment, a verified download also showed that the proofs are about that file.

The reviewed code made this reachable in two ways:

- `retrieve` compared a slot with the manifest's keyed commitment, even if the row had the owner's tuple commitment.
- The market's guide advised replacing keyed slots with the tuple commitments that `provider index` prints. A customer that has only its earlier row cannot check those.

A slot's tuple commitment must equal one that the owner has computed from the file. `verify --commitment` already compares exactly.

### Other questions

| Question | Answer |
| --- | --- |
| Is a response without a signature sound? | It shows a masked leaf, and no longer that the responder has the key. Anybody can replay a published leaf, and 16 extents publish all of a 1 MiB file. The period's proof still needs the key |
| Does a proof show `mask_key`? | Economically, and not as a proof of knowledge. Without the key, a file's worth of storage answers 5% of the proofs, and all take 20 copies. The owner can restore the file from those with its own key |
| Can one kind of evidence pass for another? | No. No two kinds of proof have one length, for any size and up to 1,024 samples. Suffixes of 0, 48 and 112 bytes separate responses. The tuple levels start at 64, and a proof cannot open leaves |
| Can one size pass for another? | The commitment fixes the depth, so a slot with a wrong size still samples about half of the layers or more. The daemon refuses a wrong size, and the customer must compare it, as today |
| Do 20 million slots weaken 128-bit nodes? | No. The salt, the level and the index give each hash one target. A collision takes 2^64 hashes, and needs whoever commits |
| Do tuples leak plaintext? | No. Each mask is used once, and the layout is secret. Whoever can guess the whole file can confirm it, as today |
| Can a customer craft a commitment that a provider accepts and cannot prove? | I found none. One valid tuple would be too weak a check, but the daemon builds the whole tree before it accepts. A wrong root with the right salt costs it that build. Its rereads are checked with CRC-32, which only a writer of the file could defeat |

## A hard disk and 2 GiB

These figures are **modeled** from the design's counts, at 150 MB/s and 100 seeks a second. Nobody has measured a hard disk or limited the page cache.

| | Keyed | Tuples, file in the page cache | Tuples, not cached |
| --- | --- | --- | --- |
| Committing 1.5 GB | 20 s | about 1 min | 9 min |
| An average provider's 75 GB, also after losing all trees and summaries | 17 min | about 50 min | 7.4 h |
| Filling a disk of 20 TB | 3 days | 9 days | 83 days |
| What can be rebuilt within a period | 270 GB | 90 GB | 10 GB |
| Seeks for a proof, in the file and the index | 8 and up to 17 | | 20 and 3 |
| Slots that one disk can prove in a period | 14,000 to 45,000 | | 15,600 |
| Passes of a scrub, with the stored header | 2 | 2 | 2 |

A file of 1.5 GB probably does not fit in the cache of such a machine. Building needs 100 MiB, happens once, and precedes the acceptance, so its duration slashes nobody.
**The risk is the rebuild**: the tuple tree is no longer data that a provider can recompute in time. The two summaries of at most 40 KiB answer that, and each gives proofs from 20 MiB of reads.
A provider with read-only slot directories has only its state directory. If it loses that, it is slashed for up to eight periods.

So the condition holds, narrowly. A lower limit than 8 GiB would not help: the rate is worst just above the cache's size, where rows are smallest, and the largest file takes 28 minutes.
A provider that fills large disks quickly should ask for keyed commitments.
