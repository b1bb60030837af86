# Short proofs

**Decision:** the *banded tuple tree*, beside today's tree, as [an option](#why-it-is-not-the-default). One opening of 624 bytes replaces eight openings and a key proof, which have 3,696.
[experiments/short-proofs](../experiments/short-proofs) has the code of all candidates. Figures are measured unless they are marked as modeled or computed.

## Problem

Ten times the market sends 67,000 proofs and 50,000 responses a second to every validator. With eight samples that is 280 MB/s, on a link that carries 115.
So the tenfold workload used one sample, which finds a loss eight times more slowly. The goal is at most 90 MB/s, under these conditions for a default:

- no new trust, and no owner online;
- against a provider that chooses what to delete, detection at most two points below today's for losses up to 10%, and at least 90% for a loss of half;
- practical on a provider with a hard disk and 2 GiB of memory.

## Candidates

| Candidate | Idea |
| --- | --- |
| Schedule | The owner commits to the answers of 65,536 future periods, and reveals one seed per period. Today's proof is the fallback |
| Flat tuples | A leaf holds 16 scattered symbols of the file. Each of 16 *layers* shuffles all 8 KiB chunks into groups of 16 |
| **Banded tuples** | The same with 20 symbols and 20 layers, but a layer shuffles at most 2,560 large *rows* into *bands*, and then pages only within a row |

### Traffic

Computed from the sizes for a file of 1.5 GB, with 27 bytes of framing per proof, 23 per response, and 1.2 MB/s of challenges.

| | Proof | Response | MB/s | Signatures of key proofs per second |
| --- | --- | --- | --- | --- |
| Today, 8 samples | 3,723 | 583 | 280 | 117,000 |
| Today, 1 sample | 587 | 583 | 69.7 | 117,000 |
| Schedule, with one long proof in 64 | 355 or 3,763 | 487 | 52.9 | 1,000 |
| Schedule, if the owners fail | 3,763 | 487 | 278 | 67,000 |
| Flat tuples | 747 | 535 | 78.0 | 0 |
| **Banded tuples** | **651** | **519** | **70.8** | **0** |

### Files

`measure_files` on one core of a busy machine, one run each, with its address space limited to 256 MiB. It counts bytes and seeks. The hard disk is **modeled** from those counts,
at 150 MB/s and 100 seeks a second, without any cache. Every candidate also needs today's tree, so its commit adds to the first column's.

| 1.5 GB | Today | Schedule | Flat tuples | Banded tuples |
| --- | --- | --- | --- | --- |
| Commit: CPU, s | 2.3 | 1.5 | 24 | 37 |
| Commit: passes; seeks | 2; 1 | 1; 0 | 16; 2,929,683 | 20; 28,599 |
| Commit: hard disk, s (modeled) | 20 | 10 | 29,457 | 486 |
| Proof: CPU, µs | 304 ([earlier](compact-proofs.md)) | 34 | 413 | 338 |
| Proof: reads of the file; KiB | 8; 128 | 8; 32 | 16; 128 | 20; 320 |
| Proof: reads of the index (computed) | 17 | 1 | 2 | 3 |
| Verification in batches, µs | 4.6 and a signature (earlier) | 0.3 | 0.7 | 0.8 |
| Index, MB | 1.47 | 1.05 more | 2.93 more | 1.47 more |
| Proofs that fail when the first 1%, 10%, 50% are zeroed, of 2,000 | 155, 1,139, 1,992 (computed) | 146, 1,119, 1,995 | 286, 1,643, 2,000 | 332, 1,758, 2,000 |

| 3 GB with `O_DIRECT`, on a shared virtual disk | Today | Schedule | Flat tuples | Banded tuples |
| --- | --- | --- | --- | --- |
| Commit: elapsed, s | 20 | 3.1 | not run | 113 |
| Commit: hard disk, s (modeled) | 40 | 20 | 58,900 (computed) | 686 |

**The flat tree fails.** From a hard disk it commits 0.05 MB/s, or 16 hours for 3 GB. Batching groups in 1 GiB of memory makes the reads sequential, but takes 16 passes per GiB of the file.
**The schedule wins every row, and fails the first condition.** If its owners stop sending seeds, the load is five times higher, and a leaked secret voids its proofs.

## Why a commitment needs many passes

If half of the file answers at most 10% of the challenges, then a committer that holds half of the file can compute at most 10% of the leaves from it.
So the conditions themselves make every tree with one opening read a large file many times. Fewer layers fail the bound below, however wide the tuples are.

The banded tree therefore commits 3 to 5 MB/s from a hard disk (modeled) when the file exceeds the page cache, and is limited by one core when it fits.
That is why it **applies only up to 8 GiB**, which takes 28 minutes (modeled). A larger file loses nothing by keeping today's proof: 3,723 bytes per 8 GiB are as much traffic per stored byte as 651 per 1.5 GB.
Below 1 MiB it does not apply either, because the public openings of a few years would answer a noticeable part of the challenges.

## Specification

[formats.md](../docs/reference/formats.md#tuple-commitments) has it. The file is cut into 1,300 to 2,560 rows. Each layer shuffles the rows into bands of 20, the pages of 16 KiB within each row, and the symbols within each page.
The commitment hashes the keyed commitment as the sibling of the tuple root, so a proof is one ordinary path.

| Evidence | Content | Bytes for 1.5 GB |
| --- | --- | --- |
| Proof, acceptance | `ceil(proof_sample_count / 8)` tuples, each with its path, and `keyed commitment[16..]`. The token selects tuple `word % tuple_count` | 624 |
| Response | Today's openings, `public_key` and `tuple_root` | 496 |
| Extent | Today's leaves and path, `public_key` and `tuple_root` | 16 more |

- **A proof cannot use today's openings**, and a response cannot use a tuple. A provider that could choose would be detected only when both fail.
- **No signature.** Each layer has its own mask, so a provider without `mask_key` would have to store 20 masked copies. Each period's proof thus shows the key, and responses need not.
- **The verifier knows nothing of the layout.** It needs `tuple_count` alone. The ledger stores nothing new.

## The bound

**What a provider stores.** A valid opening shows its 20 symbols to whoever has `mask_key`, unless the provider has found a second preimage. So all symbols of all tuples that it can answer follow from its state.
If the file is incompressible, that state is at least as large as those symbols. Tuple hashes, inner nodes, parities and parts of symbols count as state like any other bits, and a search against a stored hash
recovers at most as many bits as the hash has. A provider that stores the fraction `1 - f` therefore answers only tuples that lie within some set of `1 - f` of the symbols.
The rest is a question about the graph: how few tuples can touch a set of `f` of the symbols? The bounds and attacks below even grant the provider every hash for free.

**Whole rows.** A layer is a uniform partition of the rows. For a fixed lost set, the generating function of its intact bands bounds their number by Chernoff's method, and a union over all sets
fails for one file in 2^40. Files with the fewest rows, 1,300, have the weakest bound.

**Two densities.** Let row `i` lose the fraction `p[i]` of many units, which each layer shuffles. For all `r > 0` and `0 < u[i] <= 1`, a union over the sets with those densities bounds the intact fraction `q` of the tuples:

```
r * q <= mean over bands of log(1 + (e^r - 1) * product of the band's u[i])
         + mean over rows of (width * KL(p[i], 1 - u[i]) + width / layer_count * entropy(p[i]))
```

If `p` has two values, the first mean depends only on how many rows of each kind a band has, and the union over sets of rows bounds it. `bound_detection.py` takes the worst of 60 such losses.

| Detection, for a loss of | 1% | 5% | 10% | 30% | 50% |
| --- | --- | --- | --- | --- | --- |
| Today's 8 samples (computed) | 7.7 | 33.7 | 57.0 | 94.2 | 99.6 |
| Required | 5.7 | 31.7 | 55.0 | | 90 |
| Bound for whole rows | 11.3 | 41.8 | 61.3 | 86.0 | 93.0 |
| Bound for two densities | 11.3 | 40.6 | 59.1 | 83.4 | 91.0 |
| Best attack of `attack_tuples`, on rows, pages and symbols | 14.0 | 46.2 | 66.0 | 89.2 | 94.6 |

Detection is better than today's up to a loss of 10%, and worse from about 20% on. A loss of 30% takes 1.12 periods to find instead of 1.06.

**What is not proved.** No bound here covers every mixture of densities over all three levels. The attack searches those, on a smaller graph with the real number of rows, and gains under one point over whole rows from a loss of 1% on.
Deleting parts of pages also does not pay: a symbol has 8 bytes, and each damaged tuple beside an intact one needs a stored node of 16.
Padding is up to 1.5% of the rows and cannot be lost, so a loss of 10% is at least 9.85% of the rows. That costs about 0.4 points.

### Parameters

| Width, layers | Whole rows: 10%, 50% | Two densities: 10%, 50% | Best attack: 10%, 50% |
| --- | --- | --- | --- |
| 16, 16 | 54.2, 91.0 | | |
| 20, 16 | 58.5, 91.6 | 55.7, **89.2** | 63.3, 93.4 |
| 20, 18 | 60.0, 92.3 | 57.5, 90.2 | |
| **20, 20** | 61.3, 93.0 | 59.1, 91.0 | 66.0, 94.6 |
| 24, 12 | 57.3, 89.8 | | |
| 64, 8 | 58.8, 87.1 | | |

The width is the seeks of each proof, and decides small losses. The layers are the passes of the commit, and decide large ones. I first built 16 layers, expecting the shuffles within rows to add nothing to the attack on rows.
The attack agreed, but the bound for two densities fell below 90%, and the format is permanent. Without those shuffles, the attack deletes the same offsets of every row, and a loss of 10% is detected with 10.0%.

Symbols of 8 bytes make a tuple and its header exactly three BLAKE3 blocks. Symbols of 4 bytes would save about 60 bytes per proof, and cost half again as much hashing (computed).

## The independent attack

A second model attacked the format with its own implementation, and changed no byte of it. [Its review](review-short-proofs.md) has the methods.

- Its best losses are detected with 13.7, 45.7, 64.7, 88.0 and 94.2%, up to 1.3 points below those above.
- **The bound for two densities is not a bound of the format.** With padding it is 58.5 and 90.7% for losses of 10% and 50%, and the same method over all three levels gives 55.8 and 89.2%. For every loss, only 35.9 and 83.3% are proved, if the second eigenvalue is at most 78; it measured at most 76.9.
- **I had missed that nobody can check the tuple root without the whole file.** A tuple tree of zeros beside the real keyed commitment passes every proof, and its responses and extents are valid. My first `retrieve` preferred the row's keyed commitment, which any slot can show, and so reported success for such a slot.
  My first guide let the provider compute replacements. Now `retrieve` needs the customer's own tuple commitment, or computes it from the downloaded file.

## Why it is not the default

It meets the conditions on trust, and those on detection against the best known attack. It is not safely practical: the commit takes 14 times the CPU time, its rate from a hard disk is only modeled, and a provider with 75 GB that loses its trees and summaries
is slashed for up to 7.4 hours instead of 17 minutes. ([No single loss](bugs/provider/one-loss-destroys-tuple-summaries.md) causes that any more.) Today's market needs only 27 MB/s. A market should ask for it once its proofs approach the validators' links.

## Building it

The product's code commits 1.5 GB in 32 s of CPU time and 23 passes, including today's tree, proves in 320 µs and verifies in 1.1 µs, on a busy machine.

BLAKE3 has only 30% of that commit's profile. The symbols' shuffle has 17%, the copy of each page out of its band 14%, and the kernel's reads 18%.

| Change, for 1.5 GB in the development profile on a busy machine | Its own effect | Kept |
| --- | --- | --- |
| Up to five threads hash bands, while the caller reads | Alternating runs took 38.9, 38.6 and 38.7 s on one core, where it starts no thread, and 34.0, 33.0 and 31.3 s on two shared ones. One run on all cores took 17.2 s. The CPU time rose by 3 to 10% | Yes |
| Write each hash input in place | I blamed those inputs for `memmove`, whose share stayed at 13%. `hash_payloads` fell from 4.9 to 2.2% | Yes |

The keyed commitment took 4.0 s there. Neither change helps a file that a hard disk must read 23 times.

Keyed commitments share the verifier. In three alternating runs of `measure_compact`, a proof of eight samples in batches of 1,000 took 5.1, 5.8 and 6.2 µs before, and 6.1, 6.2 and 6.2 after.
A response took 3.1, 3.3 and 2.7 µs before, and 2.7, 3.0 and 2.7 after. The machine was too busy to show a difference of under 10%.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a verifier learns the kind | From the length of the evidence, as for keyed commitments. A test covers all sizes and sample counts | A new variant of evidence needs a second path through ordering, receipts and the SDK |
| When the daemon builds the tuple tree | After a hash has yielded the salt of a needed commitment, and neither earlier kind. That repeats 2 of 25 passes | Always: every existing slot would pay 23 passes after a lost tree. In the same job: a keyed slot of that file would wait for it |
| Where it is stored | In the file's index, which a later hash never shortens | Under a name of its own, which cleanup, copies and the search would all have to learn |
| A wrong read in one pass | One more pass checks the digest, and keeps a CRC of each row for the other 20 | Without it, the owner gets the commitment of no file |
| Concurrent commits | Only while the files fit in half of the available memory | Eight files of 1.5 GB in 2 GiB would evict each other, and each take 486 s instead of 42 (modeled) |
| A proof from the summary | It reads the band's rows once, and then its pages from the page cache | Holding the band takes up to 80 MiB in each of 64 workers |
| The load generator | One file of zeros, whose tuples equal their masks | A real shuffle takes 300 µs per proof, or 20 cores |

## Rejected without being built

| Option | Why not |
| --- | --- |
| Tuples local to a stripe that fits in memory | The provider deletes whole stripes, so a loss of 10% is detected with 10% |
| Rotating each row instead of shuffling its pages | It would stream, but has too little randomness for a union bound |
| Pages as large as rows | No index, but a proof reads 20 MiB. That is over 100 times a disk's contents per year, and hard disks are rated for about 30 |
| Two paths with smaller tuples | It needs about a third of the layers, but a proof has over 1,000 bytes, which is 97 MB/s |
| One linear combination instead of 20 symbols | It saves about 100 bytes, but its bound needs the rank of a structured matrix, and the seeks stay |
| Responses from the tuple tree | A response would take 20 seeks instead of 1, and an extent is contiguous |
| Verification by a subset of validators | Some validator still receives a third of the evidence, and 49% with 32% of stake down: 99 and 141 MB/s. Receipts wait 40 to 180 ms longer |
| Shared paths; ten levels cached by validators | 245 MB/s; 186 MB/s and 328 GB of state |
| Tags of the owner; of the market | Over 27 cores per validator; one secret voids all proofs |
| Verkle trees, KZG without a secret | 38 cores per validator, and 2.9 MB/s of CPU to commit |
| Four machines per validator; relays | 400 machines; no validator receives less |
| Seeds of a schedule from a threshold key of the validators | A distributed key generation, and a secret that lasts for years |
