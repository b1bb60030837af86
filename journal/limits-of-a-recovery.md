# What a recovery still gets wrong

Each of these has a known issue and an expected failure. They were analysed, and **none of the designs below was built**.

## No miss is certified in the unlimited grace

The proposal is to let deadlines run, and hold back only the slashes until `end_grace`.

- The grace also protects daemons that refuse the restart, after a lost committee change. With running deadlines they would miss every period, so all those slashes would have to be voided again. Only the market can say which case holds.
- A miss is certified before its slash. A lost release would still give an honest provider a certified `missing`, which its customers see and which counts toward eviction. Today it gets none.
- The held misses need a bound. A day of 2 million missed slots is 48 million of them in every snapshot.
- Collateral that is withdrawn meanwhile would have to stay locked.

So it trades a delay for wrong verdicts, unless voiding also withdraws certified verdicts. A sound form needs a verdict that is provisional, in every format and client.

## A waived cheater

A provider that never proved a slot, and one that proved it in the lost history and then deleted the file, leave the same surviving state. Only the lost history tells them apart, so no rule on that state can slash one and spare the other.
The honest provider could present its receipt of the lost history, but one that uses only the SDK keeps none.

The same holds for an image of the volume with the key records, together with a backup of the same period: it [equals a power cut](detecting-backups.md#what-remains-and-why).

## Lost operations and reused identifiers

The market's journal holds signed operations, so `prepare` could apply them as unordered submissions. But it has only those of one machine, and none of a provider, the SDK or Python. One missing sequence number ends the replay.
An operation can also depend on a period that the recovery reopens, such as a move after a release. The result would look complete, and not be.
Letting `end-grace` refuse while its own journal has lost operations is the smaller step, and is what the expected failure asserts.

Stating the key or the commitment in each operation on an identifier above the base would end the reuse. It changes the signed form of most operations.

## Extents

A backfill of extents needs a new request, which validators of the previous release cannot decode, or the API, which validators need not reach. A client already asks the other validators,
so an extent is lost only if all that have evaluated it lose their history within ten response windows.

## A daemon that knows no validator

If every address that it knows is dead, only its operator or a party that it trusts to be reachable can give it another. A list of further URLs would be such an address too.
A daemon of this release could prove in versions 1 to 4 only with the clients of four removed protocols, for networks that must stop for the migration anyway.

## An edit after a record

A new process cannot tell whether an address in the file is the one that the record has replaced, because addresses are not signed. The file would need that address beside each record, and earlier releases refuse a file with an unknown field.
