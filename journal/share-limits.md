# Closing the faults of the share audits

This continues [share-audit.md](share-audit.md#what-remains). A third model, which wrote none of the changes, tested them as they were
built. All figures are from lightly optimized builds on 5 busy cores. Each is one run, and a range is several.
[The last section](#mechanisms-for-the-three-open-faults) supersedes the earlier results for kernel memory, connection floods and false saturation.

## Resident memory

**Problem.** `compressed_trailers_of_answered_requests` once grew by 121 MiB, for a limit of 96 and a test bound of 120. Large
submissions took up to 134 MiB, and valid evidence up to 168. The 121 MiB did not recur in 24 runs on 2 and 5 cores (60 to 74).

A counting allocator separated the two parts. The live heap grew by at most 34 MiB, about the 32 that the limit allows, but resident memory
was up to four times that. The allocator keeps freed ranges for its purge delay and does not reuse all of them, so a client that keeps
replacing its buffers occupies far more than it holds.

The table has the growth of peak resident memory in MiB, with 8 API threads. Six to eight tests ran at once.

| Option | Five tests of large submissions | Trailers | Verdict |
| --- | --- | --- | --- |
| Reserve while decoding, and 2 verification threads per account in each pool | 92 to 114 | 76, 80 | Kept. Alone it gave 60 to 90 with five tests at once |
| Also no huge pages | 46 to 94 | 55 | Not enough, and it would slow the ledger |
| Also no retained full pages, or more frequent collection | 84 to 110 | 64 | No gain |
| Also count a submission twice | 66 to 86 | 66 | It halves every provider's share, and three tests forbid it |
| Also always purge ranges from 256 KiB | 51 to 73 | 58 | Purging at once had cost a node 4% of its CPU |
| **Also purge from 128 KiB while a client holds half of its limit** | 53 to 69 | 52 | Chosen. A node without such a client pays nothing |

The largest growth among all 15 tests was then 69 MiB, and 71 in three later runs on 2 and 5 cores. With 40,000 valid `merkle` proofs the attacked validator grew by 85 MiB instead of
159, and the three others, which only ordered them, by 76 to 79.

Reading found three more amounts that nothing counted. Their fixes lowered the live peak by only a few MiB on 5 cores, but the first two
would grow with the cores and with the load of the machine. They are the probable cause of the 121 MiB.

| Uncounted | Bound |
| --- | --- |
| A poll's 16 KiB of input can expand to several MiB before it is charged, on every thread at once | Only one poll per account reads that much at a time. The others read 1 KiB |
| A displaced connection lost its charges before its tasks had freed anything | It counts until it is dropped, and its client reads nothing above the limit |
| A batch is a second copy of its submission | It is reserved |

The tester found two more:

- A JSON error quoted a string of 4 MB with escapes, which took 180 MiB. Long strings must now be hexadecimal, and their copies are
  reserved: 46 to 58 MiB.
- A socket that the server has stopped reading fills its receive buffer without waking any task. That buffer is now charged in advance.
  Kernel and resident memory together fell from 143 to 163 MiB to 64 to 150. **That is still above the limit**, probably by the
  sockets that were just opened or are not yet accepted.

What failed earlier: one thread limit for both verification pools made a client's short request wait behind its long ones. Reserving three
more copies of each body refused valid requests. A wrong guess: mimalloc's pages of 4 MiB are not the cause, because they are off by default.

## Evidence starved challenges

Evidence had strict priority, so one provider that kept its queue full left 22 of 25 honest challenges undecided, without any saturation.
The two classes now share the bytes 7 to 1, and the tester's 20 challenges were all filed.

One queue for all signers was not built. A flood of customers would then raise `queue_delay`, and so move deadlines.

The same kind of fault was inside a class. A fragment ended at the first batch that did not fit, and a new small batch overtook that one
in the next fragment. So a trickle of single proofs could keep a large batch out and the link idle. The batch now keeps its turn.

## False saturation

A wait for verification counts for at most 8 times the measured verification time of new evidence. That did not stop the attack. The tester
sent 1,500 new proofs behind invalid requests every 9 s, and extended each saturation by 96 rounds with 3 delayed proofs a second. Then 258 of
271 rounds were saturated, and 99 of 108 honest challenges were refused.

| Option | Verdict |
| --- | --- |
| Subtract a client's own work from its wait | Not built. It would hide a real overload by a few gateways |
| Ignore a client whose work is mostly useless | Not built. By estimate it triples the cost for one client, and not at all for several. Honest clients also send copies under overload |
| **Keep a rate of challenges for each customer while shedding** | Chosen. A provider can also cause a real saturation, with the same harm |

| Input | Honest challenges filed before | After |
| --- | --- | --- |
| The attack above | 9 of 108 | 108 of 108 |
| 20,000 valid `merkle` proofs to all four validators | 3 of 20 | 19 or 20 of 20 |

The first allowance failed a simulator scenario. It took customers to the ledger's limit on new openings, whose rejection is final, unlike
`overloaded`. So an allowance ends halfway to that limit.

**Saturation can still be faked**, in 183 of 273 rounds above. It then moves deadlines within the ledger's bound, and limits each customer
to its allowance. Sixteen customers can exhaust the allowances, which leaves the reserve.

## A flood of new connections

A plain connection waited in the fair queue behind thousands of handshakes before its credential was read. Its first 10 polls now skip that
queue, as 4 do with TLS, and the newest quarter of the connections is not displaced. The price is that those polls exceed their share.
The table has an honest provider's throughput on one API thread, relative to no attack, beside a flood that reconnects with forged credentials.

| Option | Throughput that remains | Honest new connections |
| --- | --- | --- |
| Unqueued polls | 10 to 18% | 2.8 s at the median with 6,000 hostile connections |
| The acceptor waits a turn for each slice of them (923c7e3) | 36 to 67% | 9 s, and 26 of 85 timed out. The listen backlog is not a fair queue |
| A ration of unqueued time per address (e0aa5c9) | 15 to 29% | Up to 37 of 88 from the flooder's address were reset |
| **Unqueued polls, and one failed signature check per handshake** | 21%, and about 10% with 6,000 connections | All succeeded, in up to 3.3 s |

Any wait before the credential falls on honest connections too, and a lock-out is worse than a slower thread. **So a connection flood
still exceeds its share of CPU time**, which would leave the provider a third or more.

## The scripts of the first stress tests

Each ran once with the code of 0917794 against four validators, and again from 200 loopback addresses. No honest provider was slashed.

| Attack | One to four addresses | 200 addresses |
| --- | --- | --- |
| Unread event streams, beside 60,000 challenges | All filed and answered, at 10 rounds a second | The same |
| Unread headers, bodies, streams and statuses | The validator grew by 8 to 28 MiB | 29 to 205 MiB |
| Padded acceptances, beside 2,500 honest challenges | All filed | All filed |
| Idle connections, unread responses, incomplete bodies, invalid signatures, padded proofs, copied challenges, large providers | No honest slash | No honest slash |
| One response for each challenge of an opening | No honest slash | Not run |

At 542dae3, unread responses, incomplete bodies and invalid signatures again slashed no honest provider, nor did padded proofs. The first three also passed from 200 addresses,
the third with the later SDK of 9a09fc6. A daemon uploaded 75 MB through 20 Mbit/s, with 1.01 receipts per proof.

The script with 4,200 `merkle` proofs a second ends before a postponed deadline closes, so it can no longer fail. A copy that waits for the close counted all 84,000
proofs with that SDK, at 1.02 receipts each and 522 postponed rounds.

## Mechanisms for the three open faults

The author measured these with a scratch client against one validator. Both shared 5 cores, at a load average of 25 to 170.
"The tester" is another model, which wrote none of the changes and used a release build of 62c759d.

### Receive buffers

A charge after a poll cannot bound a buffer that fills between polls, so the validator now limits the buffers' sizes.
The table has the peak of resident growth plus socket memory in MiB, for one address whose limit is 96.

| Input, API threads | Before | Small buffers (62c759d) | Also 614 connections instead of 921 (3623dc9) |
| --- | --- | --- | --- |
| Unknown frames on 900 connections, 8 | 152 | 69, 71 | 69 |
| The same on 5,000, which fills the listen backlog | 589 | 117, 118 | **97, 102** |
| The same with 1 thread | not measured | not measured | 80 |
| Bytes behind an event stream on 900 connections, 1 | 127 | 32 | not measured |
| The same on 5,000 | 561 | 69 | 58 |

About 31 MiB of the worst case is the listen backlog, which exists once for all clients.

- `SO_RCVBUF` alone also fixes the window scale and ends automatic tuning. `SO_BUF_LOCK` undoes that.
- At a round trip of 50 ms, a first request of 10 KB took 105 ms instead of 53, and later ones the same as before. Repeated bodies of 3 MB
  without a credential took 230 ms instead of 95.
- A backlog buffer of 6 KiB instead of 8 saved nothing.
- **62c759d hurt honest clients**, as the tester found. Idle connections kept their capacity, so a later one stayed at 16 KiB, and 500 KB
  at 300 ms hit `body_timeout_ms`. Since c130828 a buffer follows its incomplete bodies, and that takes 2.8 s, against 2.3 without idle connections.
- Small requests on such a connection remain slow: 55 KB/s instead of 2,450, with 4 KB each at 150 ms. Idle connections should release their capacity.
- The first fix reserved that growth separately. It then caused the refusal of a body that would have fitted.

### The acceptor's threads

The work before a credential still never waits, but runs on other threads (6830f0a). The table has the throughput that an honest provider
keeps on 32 pipelined connections, beside 800 to 6,000 connections that reconnect with a forged credential.

| API threads | Before | After |
| --- | --- | --- |
| 1 | 22 to 29% | 20 to 41%, and 33 to 49% per CPU second of that thread |
| 2 | 11, 16% | 22 to 34% |
| 3 or 4 | not measured | 10 to 28% |
| 8 | 5, 6% | 8 to 12% |

All 60 honest new connections succeeded in every run, also from the flooder's address. They took up to 0.5 s, or 3.7 s with a full backlog.
The tester measured 37 to 61% of a server thread. Per CPU second of the process the share is still 16 to 30% with one thread, because
the acceptor's time is additional.

**With three or more threads the flood still exceeds its share, for an unknown reason.** The threads and clients then outnumber the cores,
but the server's threads also spent most of their time on the flood. Two guesses were built and dropped without a commit:

| Guess | 3 threads, 32 and 256 honest connections | 8 threads, 256 connections |
| --- | --- | --- |
| Unchanged | 14%, 23% | 11% |
| The dispatcher runs ahead, so limit the woken tasks that have not run to 64 | 14%, 29% | 11% |
| A waiting pool loses its credit, so hold the pools' clock at the earliest waiting pool | 13%, 19% | 12% |

With Tokio's default `global_queue_interval`, one thread kept 57 to 67%, but accepted only 4,300 connections a second, and honest ones took up to 4.9 s.

**6830f0a let one address take unbounded memory**, as the tester found: 1,055 MiB in 45 s. Connections that had ended on a server thread waited in the
acceptor's global queue, which a busy runtime rarely reads. Since 71a403e the acceptor's permits return through that queue, and the growth
in 8 s is 12 MiB instead of 126. The lowest shares above for 1 and 2 threads are from that commit, some beside a build.

### Waits behind invalid work

Two rules replace the multiple of 8 (52119ae). A wait is reduced by the invalid fraction of its client's verification time. And new evidence explains
twice its verification time over 4 s, instead of eight times over 1 s. A lasting load therefore saturates from the same 4% of a thread, but later:
after 0.3 s at 50%, 1.1 s at 15% and 5.6 s at 5%. The flag for delayed evidence still uses the whole wait.

| New proofs behind 100 requests of 512 forged signatures | Peak `queue_delay` before (ms) | After (ms) |
| --- | --- | --- |
| 3,000 | 260 | 160 |
| 6,000 | 610 to 1,280 | 160 to 410 |
| 12,000 | 1,350 | 310 |
| 6,000 without forged requests | 380 | 440 |

The two rules were not measured apart. Discounting copies and queries was not built, because honest gateways send those under overload.

**One provider can still keep a network saturated.** The tester's earlier input no longer does, and a real overload still does. But 6,000 proofs every 9 s,
behind copies and with one forged signature in each request, saturated 260 of 269 rounds. So did 16,000 proofs without any invalid input, in 84 of 90.
The cause is the ledger's extension: a short, real saturation and 3 delayed proofs a second count for 96 rounds. Tying that extension to the
volume of delayed evidence was not tried.

### The scripts again

The [scripts of the first stress tests](#the-scripts-of-the-first-stress-tests) ran in 21 configurations at c130828, four at a time, and six of them
from 200 addresses. No honest provider was slashed. Unread headers, bodies, streams and statuses grew a validator by at most 31 MiB, and by 116 MiB from 200
addresses. Incomplete bodies from 200 addresses took it to 521 MiB in total. That script and the shared address also passed at 71a403e.
