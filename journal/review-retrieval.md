# Independent test of retrieval

**Problem.** [Extent challenges](extent-challenges.md) and [direct downloads](direct-downloads.md) had only their authors' tests. A model that wrote neither tested them as their users would:
four validator processes, real daemons and commands, and mock providers whose trees it built from [formats.md](../docs/reference/formats.md#compact) alone. Everything shared two cores of a busy machine,
and each scenario ran once or twice, so the times are only a guide. The scripts are not in the repository.

## Findings

No honest daemon was slashed, and every damaged extent that was challenged caused a slash. The wrong answers were all in the client.

| Finding | State |
| --- | --- |
| **A truncated file.** A slot had the customer's true commitment, but a smaller `size_bytes`. `retrieve --manifest` stored 1,114,112 of 1,500,000 bytes with exit code 0, and `--overwrite` replaced the intact copy | Fixed |
| **Zeros for a file.** A slot's keyed commitment had the true salt and mask key over a tree of zeros. With only a mask key or only `unkeyed_commitment`, the zeros were `retrieved` | Fixed |
| The same with a tuple root. The zeros got the final name, and the error called them "complete and intact" | Fixed |
| With `--escalate`, the first replica was escalated in full although the second served at once: 24 s instead of under 1 s for 1 MB | Fixed. A withholder is now challenged only if no replica delivers, or if its slot is named |
| A slot with the file's salt and another commitment ended its row before an intact replica was tried | Fixed |
| A name with a leading or trailing space was restored without it. With both `trail ` and `trail`, the second name got the first file | Fixed. `commitment` warns of a name with a control character or invalid UTF-8, which `retrieve` refuses |
| One extent per `--timeout` in total prevents escalation. That is 2 KB/s, or a thirtieth of the ledger's rate. The reference had said "on each connection" | Documented |
| A request that expires later than the client's own would is served again after the daemon's restart | Documented |
| Under constant kills of validators, 6 of 36 escalations ended with an unknown result for one filing, while others of the same file were filed. The likely cause is that one delivery's `retry_timeout` ends the longer wait for room | Open. The error says so, and the file resumes |
| A hard link at the partial file's name is written through. That takes write access to the directory and the mask key | Open |
| `report --manifest` needs the column `slot`, so it refuses the manifest that `retrieve` takes | Open |

The first three have one cause. The client took a mask key that fits the slot's commitment as proof of the file. But the provider knows that key, and the root does not bind the size: a proof stays valid if
whole extents, or up to 31 bytes, are cut from the end at the same depth. The real daemon left six offers with such values pending, so it takes a wrong assignment and a dishonest provider.
The test put those slots into the genesis file. [The review of short proofs](review-short-proofs.md) had noted that the customer must compare the size, and the manifest had that column, but nothing read it.

After the fix, 8 slots in 11 forms of the command gave no wrong file, nor did 5 slots in 4 forms of the Python call. Those include byte ranges, and for the command a size that is too large.

## An honest daemon on a slow uplink

The daemon had 50 slots, the default window of 60 s, the default limits and the default download rate. Fourteen customers escalated without a break, two downloaded, and one also challenged every slot.
Its packets passed an `htb` class in a network namespace, with no added delay. The first window had 72 extents.

| Uplink | Also | The first 72 were answered within | Slashes |
| --- | --- | --- | --- |
| 10 Mbit/s, a queue of 100 packets | One validator killed, and later one paused | 10 s | 0 for 192 extents |
| 10 Mbit/s, a queue of 1,000 packets | The same, and 90 connections that stall and then read together | 16 s | 0 for 192 |
| 3 Mbit/s | The download rate exceeds the link | 56 s | 0 for 132 |
| 0.4 Mbit/s | The control | 17 of them in 60 s | 32 |

So the default has a margin of about three on 10 Mbit/s. Below that, downloads compete with evidence, and the operator must lower their rate.

## What else held

| Subject | What was tried |
| --- | --- |
| Open challenges | The daemon killed; its trees and summaries deleted, for a tuple slot of 1.1 MB; all validators down for 25 s before the answer, or killed after it; slots moved and released before the daemon restarted; a key rotation; maintenance |
| Random faults | 170 s of escalation, with one, two or all validators or the daemon killed, or a validator paused, every few seconds. No slash and no wrong file. Besides the six commands above, two failed because no validator was up at their start |
| An empty validator | It caught up during escalations, and was then needed for the quorum |
| Sizes and kinds | Eleven sizes from 1 to 2,097,153 bytes, keyed and unkeyed, and three tuple slots, both directly and escalated. One file under all three kinds at once, also from summaries alone. An empty file directly |
| A damaged file | Ten zeroed bytes in the last extent, two across a boundary, and a file one byte short each caused one slash. Intact extents were still served and answered during repeated downloads of a damaged one |
| Wrong evidence | A sample, an extent sent as a sample, another extent, another slot's extent and a padded proof were all `invalid_evidence`. The true extent got a receipt |
| Starvation | With a limit of 16, one or eight colluding customers kept the provider full. The victim's challenge was filed within a window each time |
| The output | 40 damaged partial files, 40 kills, resumes as another slot, range or key, a full disk, four concurrent commands, and names with `..` or `/`. Of 57 spreadsheet variants, 32 gave the expected result and 25 were refused. Seven of those are refused only since the fix reads `size_bytes`, such as a size in scientific notation |
| Mock providers | Endless bodies and headers, a byte per 100 ms, `busy` or `expired` forever, terminal escapes, another file, shifted or flipped bytes, an empty body and a length of 2^32 - 1 |
| The server | Other keys, customers, slots and providers, replays, expired, stolen or self-signed permissions, a replaced key, and invalid runs |
| Secrecy | A validator's data and the daemon's log had no plaintext and no mask key, while the same search found the masked bytes |
| Tuple commitments | A random tuple root over the true bytes gives the file and an error. A file of 300 MB commits under `ulimit -v` of 250 MB, on two cores |
| The guides | The steps of the customers' guide and of the Python guide work as written on a default `devnet` |

## Wrong guesses

- A resumed download might trust records that a weaker check had written. It does not: a whole file that no extent has authenticated is hashed.
- A forged offer with the salt of an owed file might replace that file's tree. The owed slots stayed provable.
- The first run of the open challenges was too lenient. A stopped daemon had most of the heartbeat sample, so deadlines paused for it. The run was repeated with `heartbeat_sample_size=0`.
  The random faults, the starvation and the last three uplinks had that setting too.

## Not tested

More than four validators, so few copies of each extent; round trips above loopback, because the kernel had no `netem`; TLS; the refusal of private addresses; real disks; files above 40 MB in a download; the loss of a large tuple tree; and speed.
