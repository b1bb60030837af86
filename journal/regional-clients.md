# Real proofs and distant clients in the benchmark

## Evidence

A provider's index leaves 1,700 hashes per opening, or 38 µs. At ten times the peak that is 4.4 cores of the generator (computed). The generator instead keeps
the top 22 levels of three synthetic files, 94 MB each, and recomputes 31 hashes. The files repeat one byte, so they need no memory. The mask
makes their leaves differ, and the samples depend on the slot.

A slot with a partial loss must be recorded as missing exactly when a sample hits the lost part. For a proof the generator knows the seed from its
monitor. For a response, the session's event has no seed, so the record waits for the session's request for evidence.

## Distance

| Option | Verdict |
| --- | --- |
| Add the round trip to each measured latency | Pings, timeouts and windows would not see it |
| A delay inside the SDK's connector | A test hook in the product |
| **A TCP proxy on loopback for each region and validator** | Chosen. It copies each byte twice more, and emulates no congestion window |

Drawing a challenge's customer independently of its provider would put the two ends of its latency on different machines and clocks. So a challenge
comes from a customer in the provider's region. Both still get that region's round trips to their validators.

## A wrong guess

With four validators and no delay, the receipt p99 was 412 to 420 ms in five runs. We suspected the copies that sample the commit latency: if one
arrived first, the session's own submission might wait for the commit. On a later commit of the SDK and validator, the p99 was 64 ms without any change
to the generator, and 194 ms with the copies delayed by a round (one run each). The delay was dropped. We did not find which commit removed the tail.
