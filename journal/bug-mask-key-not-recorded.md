# A provider passed `compact` with leaves that nobody could unmask

**Found by** a model that wrote none of the product, on the binary of 52d8e0b.

**How it showed.** A provider kept the masked leaves, and deleted the file and the mask key. It passed every proof and challenge, and the file was lost for good.

**Cause.** The mask key is a hash of the file, and nobody recorded it.

**Fix.** `proofledger commitment` prints the key, the customer's guide says to keep it, and `proofledger unmask` restores the file from the leaves and checks it against
the key. What a proof shows is then the file again. The ledger cannot tell whether a provider has the key, because evidence must not reveal it. So the finder's script, which
expects such proofs to stop counting, still fails, and only a new scheme would change that. Released commitments stay valid, but an owner who has already
given its file away must download it once to learn the key.

The guides also had the marketplace assign the provider's own rows. Whoever builds a `compact` tree can find two files with one root in about 2^64 hashes, or simply commit to
other data. They now take the commitment from the file's owner. Nothing in the software can enforce that.

**Test.** `output_of_commitment_restores_the_file_from_its_masked_leaves`.

**Cost.** The output of `commitment` has a fourth column, which is secret.

**Not solved: small files.** A validator sees every sample, so it soon has all masked leaves of a small file, and can prove it for a provider that has lost it
(`known_issue_published_samples_prove_a_small_file`). Requiring the provider's signature would cost 30% more CPU time per item ([compact-proofs.md](compact-proofs.md)), and a provider
that colludes would sign anyway. It was not built.
