# Bounding the cost of invalid signatures, certificates and shares

**Decision:** an invalid block is ignored whole, and its author is remembered. The costs below are
computed from 1.5 ms per pairing and 5 µs per batched signature, for 100 validators, 33 of them
Byzantine, at 15 rounds a second. Only the pairing counts of the certifier are measured, by its tests.

## Certificates

Verifying an invalid certificate in every Byzantine block takes 33 x 15 x 1.5 ms, or 0.74 core. The
budget for consensus and the ledger together is 0.03 core.

Whether a certificate counts changes the replicated state, so a local list of offenders cannot skip it.
The list is therefore replicated, and is part of snapshots. A permanent ban would leave nobody to order
certificates once every validator had been faulty at some time. So the ban lasts 256 rounds, which costs
33 pairings per 17 s, or 0.003 core.

A block with an invalid certificate is listed among the ignored blocks, like one with an invalid client
signature. Catch-up authenticates that list, so a replay needs no pairing. That saves 3,600 pairings, or 5 s, per hour of history.

## Client signatures

One invalid signature fails the batch of the whole commit. Every block is then verified alone, at 11 to
14 µs a signature for blocks of 11, so the commit costs more than three times as much.

Offenders' blocks are kept out of the shared batch. The first version did so for the same 256 rounds, which let 33
offenders take turns and fail one commit in eight. Isolation changes no result, so it is now permanent: each author can fail the shared batch once.

Not solved: correctly signed duplicates. A Byzantine author can fill a 2 MiB block with 18,000 of them,
which costs every validator 90 ms. Skipping the signatures of items without effect would close that, but
would change the rule that any invalid signature makes its block ignored. It was not built.

## Signature shares

The certifier sums a quorum of shares and verifies once. If the sum fails, it verifies 67 shares singly, which takes 100 ms.

| Option | Why not |
| --- | --- |
| No memory of offenders | 100 ms at every checkpoint |
| Bisection of a failed sum | Invalid shares can cancel, so a valid partial sum clears none of its parts |
| Forget an offender after one valid share | It alternates, and causes the 100 ms at every second checkpoint |
| Verify offenders' shares singly whenever they would complete a quorum | They vote first, so 33 pairings at every checkpoint |
| Never use an offender's share | A repaired validator stays useless, and a later crash stops certification |

These were rejected on paper. The chosen rule remembers offenders for the life of the process, and spends at
most three pairings per checkpoint on them: one on a sum that includes them, then two on single shares.
The budget is lifted when the previous checkpoint also has a quorum of votes and no certificate.

With 10 offenders among 31 that mix and resend valid and invalid shares, every checkpoint after the first
costs at most 4 pairings. Repaired offenders complete a quorum at once. If they are needed while another
offender still sends invalid shares, the certificate comes one checkpoint late.
