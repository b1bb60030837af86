# One budget per peer

**Problem.** A 5-byte `RecoveryQuery` queued up to 2 MiB, and the send limit was checked only on write. Fetches had a rate
limit that ignored requests, catch-up had a count limit, and other messages had none.

## Options

| Option | Outcome |
| --- | --- |
| A limit per message kind | Rejected. The limits add up, and framing, heartbeats and malformed bytes have no kind |
| Drop messages over the limit | Rejected. The protocol assumes that messages are lost only with their connection, and honest peers burst after a pause |
| Charge measured wall time | Rejected. The simulator cannot replay it, and a descheduled thread would charge an honest peer |
| One fixed rate | Rejected. Catch-up needs about 100 ms a second from one peer, and 33 flooders at that rate are three cores |
| A small guaranteed rate, a max-min fair pool, and no reads from a peer in debt | Built |

Answers have a second balance that gets only the overflow of the first. With one balance, serving a 4 MiB response would
delay that peer's next blocks.

## Floods

`crates/cli/tests/peer_flood.rs`: one validator of four floods a node that the quorum needs. One run of 5 s each, in the
dev profile, with everything on 3 vCPUs. Cells are added peak MiB, cores, and rounds a second out of 20.

| Flood | Before (407ccd0) | After |
| --- | --- | --- |
| Recovery queries | 1,460, 1.00, 0 | 18, 0.11, 19.6 |
| Pings | 114, 1.01, 15.2 | 14, 0.19, 19.8 |
| Heartbeats | 18, 0.54, 20 | 12, 0.29, 20 |
| Malformed messages | 14, 0.61, 20.2 | 12, 0.10, 19.8 |
| Duplicate blocks | 22, 0.88, 20 | 18, 0.32, 19.8 |
| Invalid signatures | 22, 0.99, 13.6 | 14, 0.13, 19.8 |
| Unsolicited responses | 24, 1.01, 11.4 | 22, 0.11, 19.6 |
| Fetch requests | 88, 0.76, 19.6 | 28, 0.11, 19.8 |
| Chunk requests | 24, 1.66, 20 | 14, 0.12, 19.6 |

The budget allows one flooder 0.23 core, so the estimates are between 0.7 and 2.3 times the node's measured CPU time.

**The first version was not enough.** A token bucket acts between messages. Responses of 50,000 forged blocks still took
80 MiB and cut the rounds to 12.4 a second. A response is now limited to 2,048 blocks while it is decoded, and verification
stops at a source's first invalid signature. The two changes were measured only together.

## Honest traffic

20 validators in four regions on the same 3 vCPUs, in three alternating runs of 407ccd0 and 7cba157:

| | Before | After |
| --- | --- | --- |
| Cores per validator | 0.111 to 0.117 | 0.111 to 0.122 |
| Receipt p99, ms | 275 to 352 | 234 to 294 |

The difference is within the noise. In a further run no peer was throttled, and the busiest was charged 26 ms in total.
Nor was any peer throttled with 4 validators at 123,000 submissions a second with simulated signatures, while one was
killed for 7 s and caught up. The generator lagged by 1.9 s there, so its late proofs were slashed. The `tenfold` workload
itself, and many flooders on real processes, were not run.
