# The mempool had no total limit

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. Without a quorum, 14,481 providers with one request each took a validator to 3 GiB.

**Cause.** A signer with nothing queued always had room, so that nobody could fill the mempool for others. With 40,000 signers that is no limit. Each submission also kept up to as much spare capacity as it had bytes.

**Fix.** Three total limits, and exact buffers. A refusal is safe only if it comes with a pause, and only useful evidence counts as delay. With a single limit, 1,000 hostile providers could have filled the mempool with padding, and honest proofs would have been refused beside a delay of 0.
So padding and challenges end at 320 MiB, and proofs at 512 MiB. At least half of the difference is useful evidence, which is most of a second on a link of 1 Gbit/s, against the 300 ms of saturation. Responses have a further 64 MiB, because their window is short.

**Cost.** A signer with nothing queued can now be refused. Its client repeats the request.

**Test.** `total_limit_refuses_challenges_and_padding_then_proofs_then_responses`, with a mutant that removes the limit.
