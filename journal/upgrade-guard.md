# Two upgrade faults in released rules

Both faults sit in the rules that close an epoch, and both versions that have them are released. A new rule in version 3 helps no chain that is in
version 1 or 2, and those are the chains that upgrade. History must also replay to the same digests.

## A released slot was owed again

**Problem.** The end of version 1 turns the last period's moves into offers, and gives each slot back to its previous owner. After `release` and then `move`,
that owner had deleted the file, and was slashed. Under the rules of either version alone it owes nothing. The same held for a moved slot that the closing period evicts.

| Option | Result |
| --- | --- |
| Keep the release if a quorum announces version 3 in the closing commit | With a bare quorum running, a commit lacks the previous leader's block, so the slash would return at random. Not built |
| Refuse the move at admission | A release and a move in one request are both admitted before either is applied. Not built |
| Validators withhold their support for one period (built, in b0d961e) | It changed no rule, but left five gaps, listed below |
| Go from version 1 straight to 3, with a new rule for that step | The step to version 2 keeps the fault, and may already be scheduled. A Byzantine author can also have ordered a schedule for version 3 that 3e8063d ignored, so it needs the mechanism of the next row anyway. Not built |
| Give no moved slot back | It needs no search for releases, but 3e8063d documents that a plainly moved slot keeps its provider until the offer is accepted. Not built |
| **Change the rule from the first commit in which more than 1/3 of stake announces version 3** | Chosen |

Withholding failed in these ways. A move that was ordered in the last rounds still restored the owner. While the upgrade waited, the move bound its provider without
an acceptance. A market that released and moved a slot in every period delayed the upgrade for ever, which the simulator found as two schedules whose epoch
did not end (seeds 2003342 and 2097863). It ignored evictions. And it took `release`, a move back and a move away for harmless, although that owner owes nothing under either version.

**The rule needs a premise**: 3e8063d evaluates no commit that holds a block of an honest validator with this release. Then it has evaluated no commit from the first one in which more than
1/3 of stake announces version 3. That is the argument by which 3e8063d itself [changed version 1](protocol-upgrades.md).

The first attempt, fefc2e7, took that premise from docs/guides/upgrading.md, and a review found it false. The two releases did connect, and a validator could return to 3e8063d. A version 1 network with
both binaries would have signed two checkpoints. Now a validator that starts in version 1 offers no ALPN name of 3e8063d, and raises the format version of its directory. The price is that such a network
restarts all validators together, as it did for 3e8063d. One in version 2 still upgrades one validator at a time.

The flag of 3e8063d, a `bool`, became an enumeration whose first two values have the same bytes, so no format changed. The six pinned
histories of 3e8063d keep their digests. The rule deleted the withholding for moves, and the refusal of moves in the last 20 rounds.

**A release leaves no trace** in the state of version 1, where the last operation wins. Recording releases would miss those that the old binary ordered earlier in the
period. So the ledger searches its 65,536 recent operations, and a slot counts as released when in doubt. That error leaves a moved slot without an owner until its offer is
accepted. The opposite error would slash.

**What cannot be fixed.**
- A close that 3e8063d has certified, or may have: any close before that first commit, which follows a restart within a few rounds. Changing it would fork the history.
  The market can release the slot again, but the period that has opened stays owed.
- Operators who run both binaries at once, while a Byzantine validator relays blocks between them. The two groups then sign different checkpoints. Only one of them can be certified, and the other
  group stops. The change of 3e8063d has the same limit.

## An upgrade started without a quorum

**Problem.** Support lasts 64 rounds. With three of four validators upgraded, one of them stopped 50 rounds before the upgrade and came back with its old binary. The
version started with half of the stake, and the chain halted.

A shorter lifetime of support would serve only the next upgrade, and would still miss the last rounds. Instead **validators withhold their announcement** while a stale supporter exists
and the live ones are no quorum. The released rules already treat that as a withdrawal, so every binary agrees that the epoch goes on, and the upgrade waits one period.

Withdrawing does not oscillate. It removes the validators' own entries, which keeps both conditions true until the stale entry expires or its validator returns.
By then it no longer counts, or it is live.

A supporter that stopped in about the last 14 rounds was missed, which is [now three](bugs/recovery/supporter-stops-before-upgrade.md).
