# What authenticates a catch-up

**Problem.** An hour is 3.6 million blocks and 38 million client signatures. Checking those signatures again takes
180 core-seconds, against a target of 60 s, and a restart under load would take that CPU from live validators. The
options were compared by estimate; [catch-up.md](catch-up.md) has the measurements of the chosen one.

| Option | For | Against |
| --- | --- | --- |
| Stream a peer's raw log | Sequential reads | Blocks enter the DAG before anything authenticates them |
| Trust the commit digest in a certified checkpoint | One peer suffices | Certification may be waiting for this very validator, so a second mechanism is needed anyway. It also does not say which blocks had a bad client signature. |
| **Summaries attested by more than 1/3 of stake** | One mechanism. Each commit is checked alone, and its size is known before the download. The summary lists the ignored blocks, so no signature is checked. | One small request to every peer per 512 commits |

A block's digest is computable from its compact header, so a replayed commit needs no DAG, and restart from the own
disk uses the same path. Only synced summaries are served: otherwise a power loss of everyone could leave one
validator with a commit whose evidence no longer exists.

Snapshots are authenticated by certificate, since any single peer can then serve one after the commits are pruned.
Slashes are recorded in the checkpoint after their execution, which delays their visibility by about a second but
makes every history record immutable and lets the backfill check it against the hash chain.

**Cost to the others.** In a stampede on 100 machines, one validator was wiped for 44 s and caught up in 2.5 s. The
network's receipt p99 was 284 ms in that 5 s window, and 285 ms in the windows before and after. The downloads are spread
over eight peers, each of which reads on a thread of its own. A replay of a whole hour from live peers was not measured.
