# Challenges by slot and customer, and format versions

**Problem.** Billing could not list the challenges of a slot or a customer. Records hold the slot of each closed challenge, but
nothing certified holds its customer.

| Option | Verdict |
| --- | --- |
| An index by slot and one by customer | Not built. At 5,000 challenges a second it is 10,000 random B-tree inserts a second, on every validator, for a rare query |
| Certify the customers in the verdict details | Not built. It would make them verifiable and backfilled, but changes a signed format for a report |
| **A local column of customers beside the slots, and a bounded scan** | Chosen. It appends 4 bytes a challenge. A page scans 2 million challenges, so all retained ones take 32 pages |

A validator that installs a snapshot lacks the customers of what it skipped. Omitting those rows would give a bill that is silently
short, so a list by customer stops there with an error.

`history` names the provider only of a miss or a slash. Who owed a proof that counted is in no certificate, and the ledger keeps
only the owners of two periods.

## Format versions

Both earlier releases read only format version 1 of a data directory. Raising the number at every start would break the documented
return to 3e8063d before an upgrade. So it rises only when no earlier release can continue: at a handover, with a version 3
genesis, and when the history lacks the tables that 3e8063d creates, which shows that b134e3c wrote it.

For evidence files no number serves both. Version 1 on a verdict of protocol version 2 makes b134e3c call an authentic file
invalid, and version 2 makes 3e8063d refuse a file that it could check. The second is a clear message instead of a false
accusation, so the number is the verdict's protocol version.
