# A recovery slashed a provider for a challenge that it had answered

**Found by** the record check on real processes, written by a model that wrote none of the product. Two challenges of period 3 were open at a base just after period 4 had opened. The lost history closed them as answered and released their slots,
and the providers deleted the files. The market repeated the releases during the grace, as the guide says. The proofs of period 4 were waived, but both challenges were slashed.

**Causes.** A waiver belonged to a slot, and ended with the reopened period. A reopened challenge gets a whole window, so it can outlast that. And a slot that had left its provider before the base was never waived, even if no period was lost,
although only its open challenge still made the provider keep the file. The simulator's reference ledger had the same rule, and its providers never delete a file, so no schedule could show this.

**Fix.** It changes a verdict and the snapshot, so it belongs to protocol version 6, and to a recovery that leads there. The state lists waived challenges. A recovery adds the open ones whose slot has left their provider, and the close of the reopened period those of the waived slots.

| Option | Why not |
| --- | --- |
| Waive every challenge that is open at a recovery | A cheater that still owes the slot would escape |
| Store only the first challenge identifier after the recovery, and compare the owner at the miss | A cheater would escape by losing the slot later, also where no period was lost |
| Delay the period's close until the challenges have closed | It covers only the first cause |

**Test.** `open_challenge_of_a_slot_that_has_left_its_provider_is_not_slashed_after_a_recovery`.
