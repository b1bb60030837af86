# Review of block fetches and catch-up downloads

The code was read at 534b048 for executions in which faulty peers stop commits or a catch-up. Each finding has a test that failed before its fix.

| Execution | Effect | Fix |
| --- | --- | --- |
| A faulty peer forwards honest blocks first, beside blocks with invented parents. The honest peers are over 6 rounds ahead | The invented parents fill every request, and the gap never closes | A source is asked first about the blocks that it signed |
| A response takes 3 s, and the request is repeated every second | Each duplicate of 4 MiB delays the next response | No repetition while an answer may be queued; a probe detects a loss |
| 33 peers answer history requests at once, with nothing | One second each, and no doubling of the peers asked | An answer without progress counts as silence, and peers are drawn by stake |
| A server holds full blocks that nobody cites | History answers carry those first, and the requester then fetches their ancestors | Only committed blocks and the own history are served |
| A peer names a snapshot that honest peers have pruned, and leaves the download to them | They are charged for the refusals, it stays first, and no snapshot arrives | Checkpoint and state come from one peer, drawn by stake after the first attempt |
| 33 peers each send a whole false snapshot | 33 downloads | The same draw: 1.5 expected |
| A peer answers each chunk a second later than the last | The timeout follows it to 10 s per chunk | A minimum rate for snapshots, which halves each time it is missed |
| Honest peers refuse pruned commits while a snapshot downloads | They rank after slow faulty peers from then on | Latencies are measured afresh after a snapshot |

**Mistakes.** The first probe was an empty request, whose empty answer closed all requests. Answers to earlier probes can then close later requests, so
the probe carries a count. The first filter for history answers omitted only blocks below the last leader. A trace showed that the withheld heads
still got through, and that fetching their ancestors raised the commit gap from 2.3 to 5.6 s.

Tracking answers replaced two rules: the exponential repetition of hedged queries, and the history fetcher's own count of responses.
