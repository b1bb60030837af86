# Wrong slashes and delays that the pause rule leaves (open)

**Found by** a model that compared the guarantees with the journal. These faults had left the known issues as conditions of the guarantees, and five expected failures had become tests that asserted the miss or the delay. None had been fixed.
Those tests assert the right behavior again, beside their present bounds.

| Fault | Why it is open |
| --- | --- |
| An outage spares half of the running slots, and the probes | It [equals a crash](../../outage-evidence.md) of the others in every input of a validator, and those must be slashed on time. The same holds behind a firewall that has always blocked the probes. Only a second way in for evidence would help; none was built |
| A provider reaches only a minority with a long backlog or slow disks | [Two attempts failed](response-backlog-at-a-minority.md), and any time that the minority can grant, Byzantine validators can grant a cheater. That is also why they can move challenge deadlines |
| A daemon starts with 40 rounds left or fewer, beside censors | It must time out at each censor, or send everything to more than 1/3 of stake. Not attempted: that multiplies the load of a mass restart. It has no expected failure. In the simulator, providers that returned from an outage at nine different times missed no more beside 4 censors of 13 than without, and the policy's model missed nothing in a window of 20 rounds. Neither starts a session late |
| A padded stream fills a slow link | [A lower limit would blame honest validators](../sdk/unendorsed-openings-flood.md) |
| Dead or hostile providers pause everybody | Their own delay equals that of an outage. Pausing only their obligations needs a deadline per provider, in the ledger and in receipts, and unsampled providers would lose their protection. Not attempted |
| One provider's bursts pause deadlines and shed challenges | [Seven options were rejected](bursts-sustain-a-pause.md) |
| Conflicting blocks grow in a stall | A needed honest block can cite any amount of them, so [a fixed limit halts the chain](../consensus/small-keys-multiply-equivocation-budget.md). Keeping the excess only on disk would work, and was not attempted |
| Faulty leaders delay a close | [The ranking is public](../consensus/filled-windows-delay-close.md), and each anchor that they lead costs three rounds |
