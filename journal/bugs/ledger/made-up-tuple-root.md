# A made-up tuple root passed every proof without the file

**Found by** a model that wrote none of the product, in the [review of short proofs](../../review-short-proofs.md). A tuple commitment joins two roots, and only somebody with the whole file can compare them. A provider that computed the commitment itself
could take the tuples of zeros, and passed 131,840 of 131,840 proofs, while its downloads still verified. The documents asked the owner to compute the commitment, but `provider index` prints one, and `market assign` takes it.

**Fix**, in protocol version 6. A proof also opens one leaf of the file's own tree, with the link to the commitment that responses already have.

| Option | Why not |
| --- | --- |
| Accept only a commitment that the slot's customer has signed | A slot need not have a customer, and existing slots have no signature |
| Open a leaf in one period of four | A fifth more bytes instead of four fifths, but a provider without the file would pass three proofs of four, and rarely be evicted |
| Open eight leaves | The proof would be longer than a keyed one |

**The upgrade.** The checkpoint that ends version 5 opens the next period, and a daemon can build that period's proofs before it has the handover. A rule that began with the epoch would have slashed it.
So that one period accepts both forms, and a closed epoch of version 5 answers the longer one with `not_ready`. The session chooses the form by the latest epoch that it knows.

**Tests.** `made_up_tuple_root_passes_no_proof_without_the_file` builds the attack, which still passes under the rules of version 5, and `proof_of_tuples_needs_a_leaf_from_the_second_period_of_version_6` covers the upgrade.

**Cost.** For a file of 1.5 GB, a proof has 1,120 bytes instead of 624, and 21 reads instead of 20. At ten times the peak, a validator receives a computed 104 MB/s instead of 71. That load was not measured again.
A daemon of release 0.5.0 can prove no tuple slot from the second period of version 6 on. With a made-up root, a provider that keeps the fraction `f` of a file still passes with the probability `f`.
