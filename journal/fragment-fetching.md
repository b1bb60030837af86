# Fetching ordered fragments

**Problem.** A commit can order a fragment that this validator lacks. One missing fragment must arrive quickly although holders are silent, because
the validator's vote waits for it. A catch-up needs the same mechanism to carry hundreds of megabytes, over a link of unknown speed.

## The timeout and the window

The design had a fixed timeout of two round trips plus 300 ms, after which another peer is asked even if the first is progressing, and 48 MiB in flight.
On a full downlink every request then times out, and its copy joins the same queue. I expected that, and first tried a window that follows the
delivery rate (55461de). It was not enough: its minimum of 4 MiB already takes longer than the timeout at 100 Mbit/s.

`fetching_fills_a_downlink_without_flooding_it_with_copies` models one FIFO downlink, a round trip of 100 ms and fragments of 500 KiB. It gives the
share of the link's time that carries a needed fragment:

| Mbit/s | 1,000 | 1,000, two of six peers silent | 100 | 40 | 10 | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed timeout; window of 3/4 of the recent deliveries, at least 4 MiB (55461de) | 0.93 | 0.89 | 0.40 | 0.22 | 0.20 | 0.04 |
| **Timeout follows the fastest of 8 answers; window of 1 MiB plus the recent deliveries** (bea6419) | 0.92 | 0.77 | 0.99 | 0.97 | 0.87 | 0.46 |

The two changes were not measured apart. The *fastest* answer is used because a full own link slows every answer, while a faulty peer slows only its own.
The samples are dropped whenever no commit waits, so that a pause of the process does not lengthen a later timeout.

Asking one peer per attempt was a mistake, which the simulator found in about one of 3,000 schedules: three silent voters in a row delayed a certificate
beyond ten rounds. A retry for the oldest commit now asks more than 1/3 of stake (10e31af).

## Where building changed the design

| Design | Built | Why |
| --- | --- | --- |
| Requests and responses are stream messages | They are catch-up messages | Peer budgets, prepayment, the disk thread and independence from the epoch already existed there |
| A request lists digests | It lists digests with sizes, and has an id | The peer is charged before the disk is read. The first version still read fragments whose size was understated: up to 132 MB for one request. The id lets a refusal cause a retry at once |
| A fetched fragment is logged on arrival | It is logged with its commit's payload | One command writes whatever the log lacks, as for a commit's blocks. A crash loses only what can be fetched again |
| Catch-up compares snapshots with the evaluated index | With the last commit whose fragments are complete | A slow evaluator is no stall, and a snapshot must be ahead of everything that the evaluator has been given |
| Only fetched bytes are limited | A waiting commit also counts its missing bytes toward the backlog | The existing limits then bound the number of waiting commits |

A snapshot can be older than the consensus state, which the design did not mention. It then replaces only the waiting commits that it covers.

## Certificates in a backfill

A peer can omit certificates from a backfill, which made the evidence of one verdict 281 checkpoints long. Rejecting such an answer would be wrong:
certification can skip checkpoints, and a peer that was itself backfilled keeps few certificates. So the answer is kept while every other connected
peer, and at least a quorum, is asked. A time limit instead would let silent peers use it up. A backfill now keeps the first and the last
certificate of each batch, so that its own history satisfies the next validator.
