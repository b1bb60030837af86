# TCP congestion control between validators

**Decision, since replaced.** A connection started with CUBIC, and used BBR only while it lost packets. [quic-and-loss.md](quic-and-loss.md) has its successor.

## The problem

The design said to select BBR, because bare streams with 0.5% loss and 1,500-byte packets took 351 ms with BBR and over 3 s with CUBIC.
With BBR, the first run on 100 machines passed with a receipt p99 of 310 ms. The first run in which 32% of stake crashed did not: the
receipt p99 was 4.5 to 7.7 s in each region, and rounds fell from 10 to 3.6 per second.

A healthy network hides slow connections, because a receipt waits only for the fastest two thirds. With a bare quorum, every receipt and
every round waits for the slowest connection.

## Finding the cause

All runs had 100 machines in five regions, 1 Gbit/s links, no loss and `compact` proofs at 16,700 submissions/s. Each figure is one run.
I first logged slow syncs, slow iterations of the sequencer and the reason for each delayed proposal. None of them explained it.

| Guess | Test | Result |
| --- | --- | --- |
| The receive windows are too small | Triple them | A round took 279 ms instead of 245 |
| The connection delays packets | Log each ping that is over 60 ms late | About 150 per node |
| BBR is that delay | Select CUBIC | About 5 late pings per node, and a round takes 149 ms |

I did not trace the kernel. The explanation that fits is that a connection carries 0.3 MB/s in bursts, so BBR estimates a low rate and
paces each burst at it, and that every 10 s it cuts its window to four packets to measure the round trip. With 99 connections, one is always in that state.

## Options

| Option | Receipt p50 / p99 with a crash of 32% | With loss |
| --- | --- | --- |
| BBR | p99 of 4,500 to 7,700 ms | Good, on bare streams |
| CUBIC | 261 / 1,425 ms; about 335 ms while the stake is down | Over 3 s, on bare streams |
| A setting for the operator | Not built: either default is unsafe on some network | |
| Choose per connection by its retransmissions | As CUBIC | As BBR, once four samples show loss |

The CUBIC run also had the fix of the [fetch sweep](payload-streams.md#a-livelock-that-the-streams-exposed), so the round times above are the
clean comparison. Without faults, the p99 was 310 ms with BBR and 301 ms with CUBIC.

A retransmission after a timeout is not counted, because a partition or a dead peer causes it, and BBR would then be selected just when
a bare quorum needs CUBIC.

With 0.5% loss at every validator, a 25 s stampede had a receipt p50 / p99 of 161 / 299 ms. Its packets had up to 60,000 bytes, which hides most of CUBIC's
weakness. With 1,500-byte packets the change to BBR [came too late](quic-and-loss.md#the-problem).
