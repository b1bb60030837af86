# Offers and their acceptance

**Problem.** In version 1 the market could bind a provider to any slot. A mistyped size, or a move to a provider without the file, was slashed in every period.

## How a provider learns of offers

| Option | Result |
| --- | --- |
| List them in the status | 58 bytes per offer in every status query: 3.5 MB for 60,000 |
| A digest in the status, and pages of the live list, as for owed slots | Owed slots change once a period, but offers with every commit. The pages would not match a certificate while a CSV file is applied or accepted |
| **A digest in the status, and the list from the certified status view** | One answer that always verifies. Views share the list of a provider whose offers did not change |

A status without offers keeps version 1's bytes, so the usual status costs no more to hash. A list that keeps changing is fetched at about 1 MB/s at most.

## What the signature covers

- **The offer's sequence.** A seed that depends on the offer is not enough: every `merkle` statement about a file of one chunk has the same evidence.
- **The period.** Otherwise a validator could hold an acceptance back, and order it after the provider has deleted the file.

The seed is a hash of public values. An unpredictable one would add nothing, because an offer has no deadline by which the samples must be produced.

## The daemon

- **Samples are not enough to accept.** A stored tree opens the intact chunks of a file that was damaged after indexing. So the whole file must have been hashed since its last change.
- **Acceptances never block a disk thread.** Proofs wait for room in the send window. Validators shed acceptances first, so a waiting one would hold a thread that proofs need.
  Evidence beyond 1 MiB is dropped and built again, which reads the samples twice. Limiting the requests instead would let missing files delay the ones that are there.

One run, with 4 validators, the daemon and the commands on 4 cores, 30 s periods and `merkle` proofs of 4 KiB files: `market assign` offered 60,000 slots in 7.5 s. The daemon accepted
about 580 a second, fewer while it proved a period, and owed them all after 184 s. It peaked at 417 MB, and nothing was slashed.

## Rules that changed on the way

- A `move_slot` to the present owner first kept version 1's meaning, which cancels a pending release or eviction. That binds a provider without its consent, so it now only withdraws an offer.
- An acceptance first compared against the live collateral. Simulator seed 1868 of that version disagreed with the reference ledger, which knows a slash's checkpoint but not its commit. No client knows more,
  so the rule now uses the collateral at the last checkpoint. The check when the period opens is exact either way.
- Assignments of the last version 1 period become offers. Letting them take effect would slash, in a version 2 period, for a slot that nobody accepted.

## The proof scheme of a slot

A field in each slot would change `SlotContent`, `OwedSlot` and three API answers, whose version 1 bytes are fixed. Slots are numbered in order of creation, so the epoch descriptor lists one range per earlier
default instead, and the handover certifies it. The cost: all slots that one epoch creates have the same scheme.
