# Key proofs verified by a subset

**Decision:** in protocol version 5, evidence that is valid but for the signature of its key proof is *forged*, and voids its fragment like an invalid client signature. So the
[attestations](signature-attestations.md) cover key proofs too. [protocol.md](../docs/reference/protocol.md#invalid-blocks) has the rule.

## Problem

Each proof and response of a keyed slot carries an Ed25519 signature. Every validator verified all of them, in batches of up to 64 submissions: 0.27 core at the peak, and 0.7 to 3 cores at ten times the peak.
One invalid signature split its batch into single checks, at five times the cost. Any client could send one, and any Byzantine author could list 1.2 MB/s of them.

An attestation says that *every* signature of a list is valid. But an invalid key proof only rejected its own item, so the result was one bit per item, and an attestation has one bit per list.

## Options

Only the last was built. The others were rejected by these arguments.

| Option | Why not |
| --- | --- |
| Attest lists without an invalid key proof, and keep the rule | An honest author may list one, so any client could spoil every list. Invalid ones keep their fivefold cost, and a replay still verifies everything |
| Attestations with a list of exceptions | Byzantine authors make honest attesters send bytes in proportion to their garbage |
| The author marks the items to skip | A second encoding of every submission's result, which receipts would have to cover |
| Put the token into the submission, so that the signature can be verified without the ledger | 32 more bytes per item, and a new submission format for every client |
| No key proof in responses | A provider that kept only the masked chunks could answer challenges |
| Attest the openings too | Invalid openings are ordinary for a damaged file, so the first row applies |
| Attesters drawn by a hash | Rejected for [client signatures](signature-attestations.md), for the same reason |
| Refuse the whole submission that has a forged item | The SDK sends the same bytes again, so one such item would cost the valid proofs beside it |
| **Forged evidence voids the fragment, and authors and witnesses remove it first** | One bit per list again |

## Why the rule is safe

- A damaged file gives invalid openings, which are checked first, by everybody. So no honest provider produces forged evidence.
- Admission verifies what it lists. It orders the valid proofs beside a forged one as a new submission, and a witness that forwards a promise does the same. So an honest author's fragment is never void.
- The signed token depends on the slot's commitment and on the period's seed or the challenge. An attester whose ledger lacks one of them attests nothing, and tries that list again after its next block.
- A replay takes the ignored fragments from more than 1/3 of stake, so it verifies no key proof.
- An author that has listed forged evidence is an offender. Its fragments are verified one signature first, so that a void one costs one verification.

If an attester skipped evidence that its ledger cannot evaluate yet, one that lags would vouch for a forgery, and results would depend on who verified.
`attester_skips_an_unknown_statement` is that mutant.

## Gain

`measure_execution --verify-signatures` on an idle machine, in three alternating runs. Client signatures are simulated, so the differences are those of key proofs:

| Cores for evaluation | Before | Attested | Not attested |
| --- | --- | --- | --- |
| The peak, with 400,000 slots | 0.231, 0.244, 0.230 | 0.094, 0.088, 0.091 | 0.207, 0.195, 0.195 |
| Ten times the peak, one sample | 2.11, 2.14, 2.01, on four threads | 0.53, 0.49, 0.50, on one | not measured |

The scale model with 10 validators and 10% of the peak, on a busy machine, in three alternating runs:

| | Before | After |
| --- | --- | --- |
| Cores per validator | 0.21, 0.21, 0.21 | 0.20, 0.20, 0.20 |
| Receipt p99, ms | 729, 714, 778 | 686, 445, 1,011 |

The worst run also refused 1,929 submissions and paused for 99 rounds. The generator lagged by 55 to 110 ms in all six, so the latencies show nothing.

## What remains

- The attesters, 14 of 100 under Zipf stake, still verify everything, on a thread of their own and in larger batches.
- On a network that has adopted `compact`, proofs that share a submission with evidence of the earlier scheme are exempt, because that submission is signed as a whole. Every validator verifies those.
- The valid proofs beside a forged one get a plain receipt after the commit, not a certified one.
