# The grace after a restart

## The problem

Neither release can prove in the other's protocol version, and 40,000 operators do not replace their daemons within the minutes of a stop. Without a grace, a migration would slash every late provider for each of its slots.
The old `recover` had a smaller form of the same problem: validators held deadlines back for about 30 s, and forgot that when they restarted.

## Options

| Option | Result |
| --- | --- |
| Let version 5 accept old daemons | Rejected. They cannot decode its checkpoints, so they never learn what they owe |
| Keep the validators stopped until the providers are ready | Rejected. Nobody could see who is ready, and market operations would wait too |
| Add the grace to each deadline | Rejected. Ending it early would move deadlines back, and every receipt relies on deadlines that only move later |
| Use the pause of an overload | Rejected. It is limited to 32 response windows, and depends on reports |
| Hold back `cleared_round` at the validators | Rejected. It is local state again, which is what failed before |
| **Withhold the announcements** | Chosen |

An unannounced period already keeps its deadline a whole window ahead, and an unannounced challenge has none. So the restart revokes the announcements, and the grace is one condition
around the two calls that make them. Deadlines never move back, the early end needs no arithmetic, and the state is one round number. Clients needed no new rule, because the same happens while certificates are late.

No challenge is filed meanwhile. It could not close, so a customer's share of the retained challenges would fill up, and its provider would have a day to fetch the file.
The rejection is retryable, because `end_grace` can still let the same signed bytes count.

## Defaults

24 periods are a day at the default parameters. A recovery within one version first had no grace, because each obligation gets a whole window anyway. But that window is a minute for a challenge,
and must then also cover the reconnection of every daemon and its download of the manifest. It now has one response window.

## Cost

The open period stays open, so a cheater with a known seed has the whole grace to fetch its data, once. Deposits and accepted offers take effect only afterwards.
