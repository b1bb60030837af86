# A provider passed `compact` with leaves that nobody could unmask

**Found by** a model that wrote none of the product, on the binary of 52d8e0b. The two related faults below come from the project's own [design notes](../../compact-proofs.md).

**How it showed.** A provider kept the masked leaves, and deleted the file and the mask key. It passed every proof and challenge, and the file was lost for good.
A validator also sees every sample, so it soon has all masked leaves of a small file, and could prove it for a provider that had lost it.

**Cause.** Evidence showed only masked leaves. The mask key is a hash of the file, and nobody recorded it.

**First fix.** `proofledger commitment` printed the key, and `proofledger unmask` restored the file from the leaves. That helps only an owner who keeps the key, and left small files open.

**Fix.** Version 4 has a second, *keyed* commitment: the salt, and a hash of the root and a public key whose secret scalar is the mask key. Its evidence ends with a signature of the
token. Whoever passes thus has the leaves and the key, which is the file. Published evidence holds no signature for another seed. The ledger needs no flag per slot, because
opening one kind of commitment as the other takes a preimage. The tree, the salt and the daemon's state files are the same for both kinds.

| Option | Why not |
| --- | --- |
| Use the mask key as an RFC 8032 seed | A provider could keep the hashed scalar and delete the key. The raw scalar leaves at most 16 candidates |
| An all-or-nothing transform, so that the leaves yield the key | Challenges would publish the whole file: a file of 1 MB in about four days |
| Require the provider's signature | A provider that has lost the file still has that key |
| A new variant of `Evidence`, or a new scheme | A validator of 0.3.0 would refuse the whole request, with the valid proofs in it. A scheme needs an epoch, and every tree again |

**Tests.** `keyed_commitment_is_opened_only_with_its_mask_key`, `published_samples_prove_no_keyed_commitment`, `key_proof_is_invalid_in_version_3`, and the Python client's
`test_keyed_commitment_and_evidence`. The daemon's tests now run on keyed commitments. The finder's script now gets `missing` for every proof and response, as its control does.

**Cost.** 112 bytes and one Ed25519 verification per proof or response, at admission, at execution and in a replay. `measure_compact` on a 100 MB file, dev profile, one core with IFMA, one run:
verifying one sample takes 22, 17 and 4.0 µs in batches of 1, 10 and 1,000, where unkeyed ones took 5.2, 1.6 and 1.0 µs. Building it takes 129 µs instead of 38.
A Byzantine author can force single verifications with invalid key proofs, which unlike client signatures do not void its fragment. Its receive window bounds that to about 7,000 a second,
or 0.15 cores by those figures. Voiding the fragment would need admission to refuse a whole submission for one invalid proof, so it was not built.
Version 5 [does so after all](../../key-proof-attestations.md). An expected failure counted the checks: 200 key proofs take one if all are valid, and 201 if one or all are invalid. A batch spans 64 submissions of any authors,
so one invalid proof also raises the cost of its honest neighbors. A bisection would spare those, but doubles the checks when all are invalid, which the same author can choose. A file's default commitment has changed,
and needs version 4. The simulator now has keyed commitments and forged key proofs too. The load generator had neither when the published figures were measured, so they do not include this cost.

## What cannot be fixed

**Released commitments.** Valid evidence for one is a function of the masked leaves and the salt, and the ledger knows nothing that depends on the key except through a hash of
the whole file. A provider with only the leaves sends the same bytes as an honest one, and any key that it names later is unverifiable. Such a slot must be replaced, which needs no upload.
`known_issue_masked_leaves_without_the_key_prove_an_unkeyed_commitment` shows it.

**A commitment that only the provider has computed.** It can stand for any data under any scheme, and no collision is needed. The guides had the marketplace assign the provider's
own rows; they now take the owner's.

The notes said that a builder finds two files with one root in 2^64 hashes. That holds for two *sets of leaves* under a salt that the builder holds fixed. In a commitment that somebody
computes from a file, the salt and the mask change with every byte of it. Two files then need a collision of all 32 bytes, and other leaves for one file need a second preimage of a
salted 16-byte node. Both take 2^128 hashes. Wider nodes would double the evidence and protect nobody.

One use of 128 bits remains, and has not been tried: the daemon names a tree by its salt. A customer that spends 2^64 hashes on two large files with one salt could make it rebuild that tree in turn. A [second name](trees-share-a-salt.md) now prevents that.
