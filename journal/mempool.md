# The mempool of protocol version 3

[docs/design/mempool.md](../docs/design/mempool.md) has the rules. This file says why they are these, and where building them changed the design.

## The problem

The mempool of 3e8063d had one queue in deadline order, one limit for everybody, and one shared ration for padded proofs. Three
hostile inputs passed it, each because the ration looked at the form of a submission and not at its effect:

| Input, at 4 validators | 3e8063d | Now |
| --- | --- | --- |
| One valid acceptance with 523 KB of padding, every 20 ms | 63 MB/s written; 1,497 of 2,500 honest challenges refused | 0.7 MB/s; none refused |
| 4,096 copies of one challenge per request | 29 MB/s written | 0.07 MB/s |
| One `merkle` response for each of the 432 challenges of 45 openings | 600 MB written, 3 rounds a second | 49 MB, of which 38 are the honest proofs; 9.5 rounds a second |

Each figure is one run on three cores. No run slashed an honest provider.

It also refused evidence when its queue was full. With 4,200 `merkle` proofs a second until 50 rounds before the deadline, 17,944 of
84,000 honest slots were slashed. Now none is, at 376 postponed rounds and 1.95 receipts per proof (one run, with clients short of CPU).

## One key and one debt instead of a list of cases

Every admissible item maps to a `Change`: the slot and period, the opening, the challenge, the offer or the operation. The mempool
sends each change once. What it cannot strip or foresee is charged to its signer, as the bytes that changed nothing.

| Option | Result |
| --- | --- |
| Extend the shared ration to every kind | Stops the floods, but one signer can then use up the ration of all |
| A ration per signer, each repaid at a fixed rate | The waste grows with the number of hostile signers |
| A debt per signer, and one repayment that the debtors split | Chosen. The long-run waste is about 64 KiB a round in the whole network. Each signer has one burst |
| Refuse challenges that expire within some margin | Another threshold, and it misses challenges that fail for other reasons |
| Ask the ledger after the commit what each challenge did | Chosen. It covers expiry, quota and capacity alike |

Useful bytes repay the debt. Otherwise a large honest provider whose client resends 5% would stay in debt for ever. With that
rule, "mostly duplicates" and "mostly padding" are the same condition, and the 1/16 share needs no counter of its own.

A test found one mistake: the useful size counted one signature per batch, so a request of 2,048 market operations looked like
padding and put the market into debt.

## Where the design changed

| The design said | Built | Why |
| --- | --- | --- |
| Cut a request into batches of 32 KiB | One batch per submission | A gateway's request mixes providers and deadlines. Shares, `due_round` and the clearing limit are exact only per submission, and no cutting code is needed |
| A reserve of 512 bytes per block for market operations | The market is one more signer in the fair queue | It waits for one turn at most, at any size |
| Providers are served "by share" | Equal shares of bytes | Small providers finish first and large ones get the rest, in the same total time. No weight has to be read from the ledger |
| Local duplicates add nothing to `queue_delay` | They are not sent at all, and wait for the original | A copy may have an earlier deadline than the original, if it answers another challenge of the opening. So it lowers the original's clearing limit |
| The median wait for verification | The median over signers | A provider could otherwise wait behind its own requests, and saturate a validator with a few new proofs a second |
| `queue_delay` is bytes over the recent rate | At least the time since anything left the queue | One proof behind a closed window gave an estimate near zero for seconds |

At first only a `ready` validator admitted anything, as in 3e8063d. With ten validators on one core, rounds took seconds, so each
kept entering the phase `isolated`: one answered `not_ready` 67,461 times and receipted 21,368 items. That refused exactly the evidence
for which deadlines should wait, so an isolated validator now admits it.

Start-time fair queueing needs a record of idle signers, or a signer that refills its empty queue always goes first. Self-clocked
fair queueing orders by finish time and needs none.

## A backlog in the API

The wait for verification first started in the request's handler. Under `overload.toml` the API's thread is the bottleneck, so requests
waited for seconds in the socket and for their task's turn, while `queue_delay` stayed 0. The wait now starts in the connection's task:
when the body is complete, or when the socket was last found empty if it has not been since.

| `overload.toml`, by run | Sends per submission | Receipts a second | Honest slashes |
| --- | --- | --- | --- |
| The wait starts in the handler | 6.07 | 19,909 | 9,890 |
| It starts in the connection | 1.68; 1.85 | 12,816; 12,270 | 0; 128 |
| Also shed challenges while 32 of the last 63 providers set `is_delayed` (not kept) | 1.66; 1.59; 1.64 | 17,515; 18,394; 17,038 | 355; 0; 0 |

So neither change stopped the slashes. [overload-drain.md](overload-drain.md) has their cause. Adding the clients' flag to `queue_delay` was
not tried, because clients would shrink their windows and so keep the flag set.

The two starting points were added together, so their own gains are unknown, and the runs are some commits apart. The thread's busy time
was rejected as a signal: any stranger could then saturate a validator, and have challenges shed, by keeping the thread busy within its share.

## The ledger's lock

Dropping counted evidence needs the ledger, and the mempool runs on the sequencer's thread. It only tries the lock. If that fails,
the batch counts as pending, which costs at most a duplicate. The alternative was a list of counted obligations in each report of
the evaluator: 11,700 lookups per commit at tenfold load, even in an empty mempool.

Admission takes the lock once per request, and hashes evidence after releasing it. That was not enough under a flood, because
the evaluator ran at nice 10 and the API's threads took its cores. Removing the nice value would lose its gain on shared cores
([cpu-budget.md](cpu-budget.md)), and a thread cannot raise its priority again. So evaluation now moves to threads of normal
priority for 5 s whenever an input takes 300 ms.

| One run each, 4 validators on 3 cores | Always nice 10 | Normal priority when late |
| --- | --- | --- |
| Aliased responses: rounds a second during the flood | 7.4 | 9.5 |
| Copied challenges: waits of admission for the lock above 20 ms | 285, 18.1 s in total, at most 210 ms | 83, 5.3 s, at most 156 ms |

The remaining waits are probably readers with 4,096 items that lose their core while the evaluator waits to write. That was not
confirmed.
