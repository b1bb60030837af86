# Client signatures verified by a subset

**Decision:** the largest validators verify each listed fragment's signatures and attest that in their blocks. The others skip a signature once more than
1/3 of stake has attested it (5ab09e6). [streams.md](../docs/design/streams.md#attestations) has the rules.

## Problem

Evidence needs no signature, but a challenge does, and every validator verified every one. Without AVX-512 IFMA that was 29% of a machine with
100 validators ([one-machine.md](one-machine.md)). Batches of challenges do not help there, because a customer files only 2.5 a second.

## Options

Only the last was built. The others were rejected by these arguments.

| Option | Why not |
| --- | --- |
| Only the admitting validator verifies | One Byzantine validator forges any challenge |
| A vote for a list also states that its signatures are valid | Verification would precede the vote, so it would delay commits or miss the vote. A list is ordered at 2/3 of the votes, which can lack a third of the verifiers |
| Wait for peers' commit summaries, as catch-up does | Adds their evaluation and a one-way delay to every commit |
| A message with the digests of the verified fragments | 5,000 fragments a second are 16 MB/s from each verifier |
| Verifiers drawn by a hash of round and author | Every validator verifies 45%, so the total falls 2.2-fold. It would lower the highest load, which matters for `token` |
| **The largest validators, one block after their vote** | Chosen: 14 of 100 verify everything, on a thread of their own, and none does more than before |

A list of round r gets its votes in r + 1 and its attestations in r + 2, and its commit is decided in r + 4. So an attestation has two rounds to spare.
It is counted when its block is accepted, not when it is committed. That is possible because it changes no result, and so needs no agreement.

## Safety

A validator must ignore a fragment with an invalid signature, and must keep one without. Attestations could only break the first half.

1. A signature is skipped only if the validator itself has verified it, or distinct authors of authentic blocks with more than 1/3 of stake have attested it. One of those is honest.
2. An honest validator attests only what it has verified itself, never what others have attested.
3. An attestation hashes block digests, a block lists fragment digests, and those cover the submissions. So both validators mean the same bytes, even if the author equivocates.
4. They also mean the same key, because an identifier's key never changes and both ledgers follow the same commits. An attester that lacks the signer attests nothing.
5. An attester that is ahead may know a signer that was not registered before the ordering commit. So each validator still checks the registration, the kind and the encoding.
6. There is no negative attestation. Without enough positive ones, the validator verifies.

An attestation stays true after its author loses its disk. The assumption is not new: catch-up already takes the ignored fragments from more than 1/3 of stake.

`byzantine_attester_cannot_forge_a_challenge` has just under 1/3 of stake list and attest a forged challenge. The simulator's coalition attests its lists whenever it forges signatures.
Both fail if one attester suffices (`tools/mutants/attestations.toml`).

## What a Byzantine validator can cost

| Attack | Answer |
| --- | --- |
| List one fragment 32 times in each of 33 blocks | A list with a repeated fragment is not checked |
| List an invalid signature, which spoils the batch | Once: the author is not attested again in the epoch |
| Send a block only to the attesters, so that no receiver can match their hash | The first draft had this flaw. Only blocks that the attester has cited are attested |
| Equivocate, for the same effect | It works until the attester learns of the equivocation |
| Be large, and attest nothing | Smaller validators take over after 16 rounds |
| Be large, and attest one list a round | **Not answered.** With 12% of stake among the attesters, everyone verifies again, as before this change |

## Its own gain

`possession-local` with 100 validators, real signatures and no IFMA, on [slowed clocks](slowed-clocks.md). Each column is the profile of one run, over 10 rounds with about 5,600 challenges.

| | d333c95 | With attestations |
| --- | --- | --- |
| Ed25519 in the evaluators | 12.2 s | under 0.1 s |
| Ed25519 in the attesters | | 2.2 s |
| For each challenge, as a mean over the validators | 21.5 µs | **4.0 µs** |
| Share of all CPU time | 11.1% | 2.0% |

With five equal validators at ten times the market, the evaluators verified no measurable number of signatures either.

**The speed still depends on IFMA.** In the same profile, Ed25519 in the sequencers has 22% of all CPU time, against 9% in a run with IFMA. A third of it signs promises, and the rest
verifies promises and blocks. That is 0.24 core per validator and does not grow with the load, so it matters only when validators share a machine.
