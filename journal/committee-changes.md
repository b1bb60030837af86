# Changing the committee

## The problem

The committee was fixed in genesis. An operator that quit or lost a key counted against the faulty third for ever. Almost every crate named validators by their index in that one committee.

## Identifiers first

Three ways to name a validator outside an epoch were considered.

| Option | Why not |
| --- | --- |
| Keep indexes for ever, with stake 0 for those that left | Bitmaps and tables grow without bound, and 256 entries last for 156 replacements of a committee of 100 |
| A client per committee, with sessions that move between them | Every open request, timer and stream would need a migration |
| `ValidatorId` everywhere outside consensus, streams and the ledger | Chosen. It was one mechanical commit, made before other work had diverged |

`Roster` is a committee by identifier in which any other validator has stake 0. So the SDK's tallies needed no change: an answer of a validator that has left counts as nothing, and the view reports it as failing, which every route already avoids.

## Readiness travels in block headers

The design had a signed `readiness` submission. That needs an append-only table of candidates' keys, because an unknown signer voids a whole fragment, a new class in the mempool, and an HTTP client in the candidate. It also shows only that the candidate could reach one API.

Instead a candidate tells its peers, and each member lists it in its blocks, like the support for an upgrade. More than 1/3 of stake must list it, so an honest member is connected to it, and Byzantine members can neither fake nor block it. A quorum would let them block it. The list costs 4 bytes per block while nothing is pending.
The word is at most 1 s and 20 rounds old, against 64 rounds and two checkpoints.

## A candidate follows the DAG

Following by catch-up alone would leave it 300 ms or more behind at the boundary, when the new quorum may need it. So members broadcast their blocks to candidates and answer their fetches. The candidate decides the closing commit when they do.
It has no identifier until its own ledger shows the proposal. Its directory and its address record therefore name no identifier, and nothing that it hears over HTTP can give it a wrong one.

## Catch-up belongs to the latest committee

A node in an old epoch drops that DAG's messages once it knows that the committee was replaced. The leavers and the Byzantine stayers can together hold nearly 2/3 of the old stake. Catch-up is rebuilt for the latest committee, with that committee's indexes, and takes an old snapshot only if it is the last handover's.
The SDK has the same two rules for statuses and certified receipts. It drops an old committee's receipt without blaming the validator, because an honest one can be in flight at the boundary.

## Addresses

- **Edited or original?** An edit of the genesis file must beat a record, and the original address must not, but nothing authenticates the original. Letting the record name the address that it replaces fails when the mover edits its own file first. So each process remembers what its file said when the record arrived, and the later change wins.
- **Clients do not poll.** A daemon talks to one validator, so it would not notice that all others had moved. Polling costs 40,000 requests per interval, of up to 20 kB. Each answer has a tag instead, which is absent on a network that never changed.
- **Relaying is batched**, once a second. Relaying at once would let one validator make all honest ones exceed their budgets at each other.
- **Only a moved validator dials downward**, so an unchanged network connects as before. Of two crossing dials, both sides keep the lower node's.

## Whole windows only with another committee

The design reopened challenge windows at every handover. Only a leaving validator's mempool is lost, so other handovers keep the remaining rounds.

## Observers

The design's observer takes certified commits from one upstream. The one built is a candidate that is never proposed, which needed no new protocol and trusts no upstream. It spreads its fetches over all authors, but needs the consent of a quorum.

## What the tests found

- The simulator: a leaving validator answered waiting evidence with `undecided`, which tells a client that it may still count. It now answers `not_ready`.
- Candidates [kept falling behind](bugs/consensus/candidate-drops-blocks.md) in some random schedules, because members push no fragments to them.
- A wrong guess: the first random schedules stalled with the proposal never ordered. Their limit on a request was 1 kB, below the size of a proposal.
- One run of the test that moves every validator stalled at the last one, and eight more did not. The likely cause is that the node was killed before it had synced any new address, so it knew nobody and nobody knew it. The test now waits for that file, and the manual runs `update-genesis` before a move.

## Left out

Validator bonds, jailing and unilateral exits: double signing is often an accident, and removing honest stake automatically can lift the Byzantine share above 1/3. Expiring trust roots: they cannot protect a verifier that has only genesis, unless they fail old evidence.
