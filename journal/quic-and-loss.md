# QUIC against TCP under packet loss

**Decision.** Validators keep TCP. Every connection uses BBR, and restarts it every 4 s unless it has a backlog (a8e7a18).
QUIC is in a3ccc94, and 6e487d5 removes it. **QUIC had the lower latency under loss.** It lost on CPU, and was not ready for mixed releases.

The target is a receipt p99 of 400 ms with 0.5% loss. TCP gave 378 and 415 ms, so it **does not meet the target reliably**. QUIC gave 354 ms.

## The problem

The [switch from CUBIC to BBR](congestion-control.md) had never run with 1,500-byte packets. When it did, the p99 was 3,162 ms, and 5,183 challenges were refused.
By 5 s window it was 285, 6,558, 3,521, 539, 505 and then about 440 ms. A connection sends few packets before a stampede, so it shows too few losses to switch in time.

## Measurements

`workloads/packet-loss.toml` ran on ten validators and five generators, each a virtual machine with one AMD EPYC vCPU and Linux 7.3. The network itself had the five
regions' delays, 8 ms of jitter, 1,500-byte packets and 1 Gbit/s links. Loss applied to all that a machine sent, so also to the clients' connections, which used the
host's default, BBR. A connection carried 0.29 MB/s. Traffic passed through tunnels on the machines' own cores, and their speed varies. Each row is one run, without a violation.

| Loss | Stake down | Transport | Receipt p50 / p99, ms | Commit p99, ms | Rounds/s | Cores | Refused challenges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | None | **TCP, restarted BBR** | 157 / 304 | 938 | 9.9 | 0.190 | 0 |
| None | 32% | TCP, CUBIC then BBR | 270 / 299 | 1,073 | 7.8 | 0.166 | 0 |
| | | TCP, prototype | 275 / 324 | 1,074 | 7.8 | 0.173 | 0 |
| | | **TCP, restarted BBR** | 274 / 303 | 995 | 7.8 | 0.164 | 0 |
| 0.5% | None | TCP, CUBIC then BBR | 189 / 3,162 | 3,219 | 8.7 | 0.166 | 5,183 |
| | | TCP, prototype | 164 / 378 | 1,257 | 9.2 | 0.178 | 0 |
| | | **TCP, restarted BBR** | 167 / 415 | 1,342 | 9.3 | 0.175 | 0 |
| | | QUIC | 158 / 354 | 950 | 9.8 | 0.213 | 0 |
| 0.5% | 32% | TCP, CUBIC then BBR | 443 / 2,318 | 2,695 | 5.4 | 0.150 | 15,451 |
| | | **TCP, restarted BBR** | 391 / 1,121 | 1,947 | 5.7 | 0.161 | 10,234 |
| | | QUIC | 385 / 1,007 | 1,593 | 6.8 | 0.214 | 44 |

The prototype also restarted connections with a backlog. One run each cannot tell whether that explains 378 against 415 ms. In the second, the generator's lag was
26 ms at p99 instead of 3.

Four more runs are void: QUIC without loss in both cases, the old TCP without faults, and plain BBR. I started the first while the previous network, with the same genesis,
still served. Its generators began in that network's round 609 and continued in the new one, and the checker counted 2,218 `receipted_but_slashed` and one
`late_certificate`. The two histories were the cause ([reproduction](load-generator.md#two-runs-with-one-genesis)). That run's validators then kept the ports from the other three.

So the comparison without loss is from one machine: five validators in network namespaces on two vCPUs, half the load and emulated delay.
The 8 Mbit/s links, which clients share, are overloaded.

| Link | Transport | Receipt p50 / p99, ms | Commit p99, ms | Receipts/s | Cores |
| --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | TCP, CUBIC then BBR | 159 / 519 | 965 | 844 | 0.137 |
| | TCP, restarted BBR | 158 / 522 | 776 | 843 | 0.124 |
| | QUIC | 160 / 533 | 735 | 843 | 0.150 |
| 8 Mbit/s | TCP, CUBIC then BBR | 1,420 / 29,164 | 8,004 | 297 | 0.072 |
| | TCP, restarted BBR | 1,302 / 32,309 | 7,594 | 283 | 0.065 |

## Why a restart helps

Selecting Reno and then BBR keeps the window, but resets BBR's state. It then paces at 2.9 windows per round trip, and its 10 s timer for cutting the window to four
packets starts again. `ss` showed Tokyo's busy connections at that gain, with pacing rates near 40 Mbit/s for a load of about 2.3. The author's own
[delay-based window](payload-streams.md) still limits the queue on the path. The restart replaces the loss counter and its thresholds.

Plain BBR failed with a bare quorum of 100 validators. **The restart has run only with ten**, and the control run with plain BBR is void. So repeat `possession` and
`possession-crash` on 100 machines.

## The QUIC transport

It drives `quinn-proto` on the sequencer's thread, with the same raw-key TLS, hello, send queues and pausing. Each direction has one stream for urgent frames and one for bulk
chunks, so a lost chunk delays no block. That probably explains its faster rounds. Its controller is CUBIC with an initial window of 512 KiB, which ignores up to 2% of loss
while the path has no queue. Select it with `PROOFLEDGER_QUIC=loss-tolerant`. Quinn's own CUBIC and BBR were not measured.

| Against it | Evidence |
| --- | --- |
| CPU | 0.036 cores more with 9 connections. Scaled linearly to 99, that is 0.4 cores (computed), which takes the headline from 0.78 to about 1.2, against a target of 1. Batching across connections may lower it |
| Rolling upgrade | A dial falls back to TCP only after 10 s, and then stays on TCP. It never ran against an older release, and both transports would have to stay |
| A crash is silent | Peers noticed a killed process after the idle timeout of 10 s. With TCP the kernel closes the connection |
| Tests | 20 of the transport's 21 integration tests passed. `urgent_frame_overtakes_a_partly_sent_bulk_frame` expects a backlog in the send queue, and the stream accepted the whole frame. The fault tests did not run |

## What is left

A connection loses about one packet a second, and an ordered stream then stalls for over a round trip with either transport. With a bare quorum, every receipt waits for the
slowest connection, so both have a p99 near 1 s. Forward error correction could remove that wait. A receipt of 100 validators depends less on single connections than one of ten,
so its p99 may be lower. I did not measure the clients' share of the tail. The SDK and the API use the host's congestion control, which is often CUBIC.
