# One way to read the chain

## The problem

Models that wrote none of the product ran the commands beside one honest validator that was cut off from its peers, and beside one liar.
`provider drain` let its user delete the only copy of an owed file, `market refund` paid a provider that was never slashed, and a cheater's
challenge read `answered`. Each caller had chosen its own trust:

- `proofledger-query` had a read barrier, but compared rounds across generations, and continued with a warning when the barrier failed.
- The SDK's agreement of more than 1/3 of stake accepted answers that were marked as stale, so its honest member could be arbitrarily old.
- Waits, `provider fetch` and the start of `--follow` asked one validator.

## The rule

A reader first establishes the generation, and then accepts only what is certified in it, or what more than 1/3 of stake confirms as current.
Otherwise it fails. The rule has two strengths, which share `Endpoint::fetch_generation` and the check of each certificate against the known manifests.

| Strength | Asks | Argument | Age of an answer |
| --- | --- | --- | --- |
| `Connection`: a read barrier | A quorum, and then over 1/3 | The quorum shares an honest validator with the one that voted for any restart, and with the one behind any commit | None, and no clock is used |
| `Client::fetch_agreed`: unmarked answers | Over 1/3 | One of them is honest, and a ready validator has a connected quorum in its own generation | The 1.5 to 2 s in which a validator notices a stall or a lag |

The second exists because the barrier costs a connection to every validator and three rounds, which a daemon cannot pay for each download.

## What each reader relies on

| Reader | Relies on |
| --- | --- |
| Queries, lists, `explain`, `report`, statements, `history export`, `provider status` and `scrub`; Python's queries and verdicts | The barrier. With `--allow-stale`, the commands take anything |
| `provider drain`, the selection of `provider fetch`, the market's and providers' operations | The barrier, with no option |
| The daemon's exit for a wrong key | The barrier. One answer, or the certified status, only decides whether to ask |
| `--follow` | A new barrier for each batch, and the checkpoint of its last row. Until it has a row, it derives its cursor again |
| `slashes --follow --no-verify` | One validator's stream, as the option says, and unmarked answers for the generation every 10 s |
| `wait_for_verdict`, `wait_for_extent`, and so `challenge`, `explain --wait`, `--escalate` and Python's waits | A certificate, unmarked answers for its generation, and the slot and generation that the client recorded when it filed the challenge |
| A challenge's identifier, and each operation's result | Equal results of over 1/3 of stake. A result follows a commit, so it cannot be stale |
| The download server's keys and customers; `retrieve`, `permit` and `Retriever`; the daemon's URL | Unmarked answers. The server's cache lives 3 s, so that a replaced key still loses its access within 5 s |
| Sequence numbers for signing, and the key check | Unmarked answers of a quorum |
| The daemon's obligations, offers and deletions | Its session's certified status |
| The daemon's log lines and metrics of slashes, debt and evictions | One validator at a time, in turn. They decide nothing |
| `validators`, `status --validator`, the explorer, and the SDK's plain `get_*` and `list_*` | One validator, by design: they show its own view |

## Options that lost

- **The generation in the header `Proofledger-Committee`.** A client asks one validator per tag, so a liar could hide the manifest, and validators of 0.5.0 do not send it.
- **The generation in `/v1/status`.** It saves a request, but would need the same fallback for 0.5.0. The newest certificate states the generation in every release.
  A status of epoch 0 needs no second request, and each validator is asked once per epoch.
- **Comparing each validator's last handover.** A handover lists the whole committee, so the bytes would grow with the square of its size.
- **A certified verdict without any confirmation, during a halt.** A liar and an isolated validator look the same as half of a halted network.
- **Marking a silent validator as failing.** That starts probes and moves sessions. The queries keep their own order instead.

## Costs

- During a halt, queries need `--allow-stale`, and downloads stop.
- After the first handover, a command makes one more request per validator, and so one more round trip.
- A wait asks over 1/3 of stake every 5 s and at its end. Concurrent waits share that.
- By default, each batch of challenges goes to over 1/3 of stake instead of one validator. `bench` sets `challenge_audit_interval` to 5 s, so its figures do not include that.
- An answer that changes with every commit can now fail instead of warn. So counts are confirmed [between two answers](bugs/commands/status-fails-on-unequal-links.md).
