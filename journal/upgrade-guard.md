# Two upgrade faults under rules that cannot change

**Problem.** Two faults sit in the rules that close an epoch, and both versions that have them are released.

1. Support lasts 64 rounds. With three of four validators upgraded, one of them stopped 50 rounds before the upgrade and came back with its old binary. The
   version started with half of the stake, and the chain halted.
2. The end of version 1 turns the last period's moves into offers, and gives each slot back to its previous owner. After `release` and then `move`, that owner
   had deleted the file, and was slashed.

A new rule in version 3 helps no chain that is in version 1 or 2, and those are the chains that upgrade. Changing the old rules is unsafe: a validator with the
previous binary evaluates the closing commit too, and history must replay to the same digests.

| Option | Result |
| --- | --- |
| A shorter lifetime of support when the next version is 3 | An old validator closes the epoch and the new ones do not. In the failing case the old ones are needed for the quorum, so the chain still halts |
| Keep the release if more than 1/3 of stake announces version 3 in the closing commit | Past history is unchanged, but a network of mixed binaries signs two checkpoints |
| The same with a quorum | Safe, but one commit need not hold blocks of a quorum, so the slash would return at random. Remembering announcements across commits changes version 1's snapshots |
| Refuse the move at admission | A release and a move in one request are both admitted before either is applied |
| **Validators withhold their announcement** | The released rules already treat that as a withdrawal, so every binary agrees that the epoch goes on. The upgrade waits one period |

None of the rejected options was built. The chosen one changes no ledger rule, and serves both faults.

**Why withdrawing does not oscillate.** Validators withdraw while a stale supporter exists and the live ones are no quorum. Withdrawing removes their own entries, which keeps both
conditions true until the stale entry expires or its validator returns. By then it no longer counts, or it is live.

**The release leaves no trace** in the state of version 1, where the last operation wins. Only the 65,536 recent operations show it. If those do not reach back to the
previous period, any pending move delays the upgrade. A move in the last rounds would come too late for the withdrawal, so admission refuses it for 20 rounds.

**What remains.**
- A supporter that stops in about the last 14 rounds is missed. No rule can tell it from one that stops just after the close.
- While the upgrade waits, the move takes effect under version 1, without an acceptance.
- A market that releases and moves a slot in every period delays the upgrade for ever. Each validator logs why.
- A move that is admitted in time but ordered in the last few rounds, after a stall, still restores the owner.
- Supporters with the previous binary never withdraw. If they alone are a quorum, both faults remain.
