# Key rotation and the market's authority

## The problem

Keys never changed. A copied `market.key` could release every slot and credit any amount for ever, and a provider with a leaked key needed a new identifier and new slots.

The obvious fix, replacing the key in the account, breaks two things. An invalid signature makes the ledger ignore a whole fragment, so a provider could rotate right after an honest validator had admitted its
proof, and void everybody else's evidence in that fragment. And validators skip signatures that others have attested, which assumes that a signature's validity is the same in every state.

## Key lists

| Option | Result |
| --- | --- |
| Replace the key, and judge a signature by the state at its commit | A client voids fragments at will, and attestations are unsound |
| Delay a rotation to the next period | Fragments still cross the boundary, and a thief keeps the key for up to an hour |
| Make an invalid signature a result per item | Batch verification and attestations work per fragment, and one bad signature would cost every validator a search |
| Put the public key into each ordered submission | 32 bytes more on a `token` proof of 114, and the witness still has to know whether the key is the provider's |
| **An append-only list, and an index in the fragment** | Chosen. Index 0 keeps today's bytes, a later one costs one byte, and clients send what they sent before |

Whether the key is *current* is then checked per item, when it is applied. Evidence is exempt: it can only help its provider, and so no rotation can void a receipt.

The validator chooses the index, so the client must not trust it. A Byzantine author can certify a fragment with the new key's signature under index 0, or with the right index and a `round` before the rotation. The first is ignored by the ledger, and in both cases the witnesses
find nothing valid to forward. So a session checks the key, the index and the activation round against its certified status. Checking only receipts with an index above 0 would miss the first case.

The client finds the index by trying each one against the receipt's Merkle path. An honest answer costs one path per rotation, and a hostile one at most 256. Adding the index to `SubmissionPath` would have changed the receipts of every account.

A session with two keys does not guess which is current from refusals: a Byzantine validator could flip that guess, and with it the session's credentials. It follows its status, and repeats a refused send with the other key at the same validator.

## Approvals

The first plan had the ledger verify the authority's signatures per item against the current authority, with a rate limit on failures like that of invalid certificates. Instead each signature names its public key. Its validity then depends on no state,
so it is treated like any other signature: admission verifies it, and an invalid one voids the fragment. The ledger only compares keys. That needs no rate limit, because a Byzantine author gets one verification per 96 bytes, as with challenges, and it keeps
signature checks out of the ledger's write lock. The same list carries the signatures of new keys and of validators.

Signers sign a digest, not the encoding. With 288 signatures over a large operation, hashing the message for each would have multiplied the cost.

A missing signature never uses the sequence number. Otherwise anybody who saw an operation could strip one signature, submit that copy first, and waste a ceremony that took days. Admission checks the keys before the signatures, since anybody can send an authority operation.

## The first authority

At first the authority is the market key. In the first plan it stayed the *genesis* key after a rotation, so a market that had rotated a stolen key, and had never set an authority, would still have belonged to the thief, who could rotate it back.
Now the new key takes the replaced key's position in the authority.

The authority has its own sequence number and its own share of the mempool. A thief of the market key could otherwise invalidate or delay the operation that replaces it.

## Credentials

A validator gives an account's share to the latest credential, and a thief can date one ten minutes ahead. So refusing new credentials of the old key is not enough: the validator forgets the account's credentials and moves its connections back to their addresses.
A task polls the ledger's count of rotations ten times a second. Checking in each request would have taken the ledger's lock on the server's thread.

## Restarts

`recover` applies the submissions that no surviving commit has ordered. With market operations first, as before, a rotation would have invalidated a provider's confirmed operation under the old key. So rotations and authority operations now wait until nothing else applies.

## Left out

Offline authorities for providers and customers, limits on deposits, and remote signers. An account that loses its key cannot rotate, because a market that could rotate alone could lock a provider out and have it slashed.
