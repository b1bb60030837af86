# Limits on the offers that a daemon accepts

## Problem

A daemon accepted every offer whose file it had. A model that wrote none of the product offered one stored file 998 times, and one short stop of the daemon then cost all of its collateral.
The operator had chosen to store two files, and never to stake 1,000 slashes on them.

## Options

| Option | Result |
| --- | --- |
| Approve each offer by hand | Ends unattended operation, and the automatic return of released slots |
| One slot per commitment | Two customers with the same file could never both get a slot, although the provider stores two copies |
| Only `--max-slots` | The default would stay unsafe |
| The limit in the SDK's session | The session does not know how many copies exist |
| **One slot per stored copy, and `--max-slots`** | |

A copy counts if its hash has shown the content, it is unchanged since, and a slot directory leads to it. Links share their metadata, so they count once.

**Which of 500 equal offers wins?** The first idea was whichever finished its evidence first. A daemon that restarts before its acceptance is certified would then choose another, and both would count.
So the offers with the lowest sequence numbers win, which needs no stored state. `--max-slots` cannot use that order, because an old offer may never get its file. It counts the
acceptances of this process instead, and after a start it first waits for 64 certified rounds, which show those of its predecessor. Only a validator that withholds an acceptance for longer can exceed the limit.

**The period boundary.** An offer that was accepted leaves the list of offers when the next period opens, and the session learns the new owed slots a little later. In between, the file seems to have
no slot. So an acceptance for a period waits until the owed slots of that period are known.

**Replacements.** Moving a slot to a keyed commitment needs two slots for one file for a while. So a keyed offer counts only equal commitments, and every other offer also counts the file's
`compact` slots. A file can thus get one slot of each kind, but only from older to newer kinds.

## Result

The finder's script leaves the provider with 2 slots for 2 files, where it owed 502. While an offer is declined for lack of a copy, the search for that copy runs, as for any offer without a file.
