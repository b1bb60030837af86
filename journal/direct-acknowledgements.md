# Receipts: at commit, from the DAG, or by direct acknowledgement

**Problem.** The headline is the p99 time to a receipt on five regions. A fifth of the validators are in
Tokyo, whose quorum is 233 ms away, so the p99 is Tokyo's p95. The floor is 243 ms: that round trip, jitter and
two syncs. Everything above it is waiting for somebody's next block.

| Design | Waits for | Commit |
| --- | --- | --- |
| At commit | own block, three more rounds, evaluation | `baseline` |
| Secured block | own block (up to a round), a round trip, the peers' next blocks (up to a round) | 0c99ac6 |
| Acknowledged fragments | a send delay, a round trip, one sync at the witness | 4f9de9a |

All three remain in the product, because each is the fallback of the next. `receipt_target_ms = 100000` turns the
third off, which is how the rows below were measured.

| Receipt p50 / p99, ms; one run each | At commit | Secured | Acknowledged | Cost of acknowledgements per validator |
| --- | --- | --- | --- | --- |
| 25 validators on one machine, 4,200/s | 418 / 633 | 247 / 453 | 211 / 315 | 0.15 to 0.17 core; 0.70 to 0.90 MB/s |
| 100 machines, 17 s at 16,700/s | 348 / 500 | 228 / 351 | 219 / 286 | 0.35 to 0.38 core; 2.15 to 2.39 MB/s |
| 100 machines, 32% of stake killed for 20 s | 367 / 970 | 258 / 545 | 227 / 337 | 0.30 to 0.36 core; 2.12 to 2.77 MB/s |
| The same, p99 of the steady 5 s windows while they were dead | | 527 to 529 | 310 to 314 | |

"At commit" is the commit latency in the run of the "Secured" column.

## Options that were not built

- **Acknowledging whole blocks** removes only the peers' wait. A round takes 65 to 70 ms, because Frankfurt and
  Dallas need each other for a quorum, so the estimate was 243 + 0.95 x 65 = 305 ms. That misses 300 ms before
  any CPU time.
- **Acknowledged 10 ms batches to everyone** would be 19,800 messages a second per validator, seven times the
  block traffic, and 200 syncs a second.
- **Sending Tokyo's clients to Washington** looks free in `bench`, where clients have no emulated delay. A real
  client would pay 164 + 91 ms, so it would be a gain of the benchmark only. The SDK keeps its first choice.

## What made fragments affordable

Only the slowest path needs hurrying. Each validator measures its round trips and gives each peer a slack: the
target minus the round trip. It waits two thirds of that slack before it sends, and tells the witness that it may
wait the last third for a sync that it needs anyway. Whatever is left goes out in the same socket write as the next
block. Witnesses are the peers with the most stake per message, up to a quorum plus 8% of stake. A validator whose
DAG receipts meet the target sends nothing, so a LAN pays only for pings.

In a healthy run on separate machines, a Tokyo validator used witnesses at every commit, one in Dallas at 43% of
them, and those in the other regions at 5 to 12%.

## Safety

An acknowledgement has to survive the author being cut off for good, so it is a promise to forward: "my block of
round r + 16 contains these bytes unless they are committed". The rest of the argument is that of a secured block
([guarantees](../docs/reference/guarantees.md)). Five details were needed, and the first draft lacked the first two:

1. An author that loses power before its block is synced reuses the label for other bytes, and a witness's
   cumulative offset could match by chance. The acknowledgement therefore carries a digest of the bytes.
2. A witness must refuse a round that it may already have proposed, even if it has forgotten that block. An
   independent reading of the argument found this.
3. One bad client signature voids a block, so a witness verifies what it forwards, and promises only if it knows
   every signer's key.
4. A witness that lost its disk has lost its promises, so recovery lasts 20 rounds longer.
5. A promise is released by the commit, not by seeing the author's block. An author that loses its disk can
   equivocate and stop being cited, and its receipts must still hold.

Forwarding is not staggered among witnesses. When an author dies, its clients have usually resubmitted within 16
rounds, and a witness drops whatever the ledger has counted.

## Wrong guesses

On one machine the stampede already needs 24 of 32 cores, so the first version paused fragments as soon as
evaluation lagged by 50 ms, which there meant always. Forcing them on cost only 1.3 cores in the sequencer and log
threads, and moved the steady 5 s windows from 368-397 ms to 307-317 ms. The threshold is now 150 ms (72f30a9).

A witness may have to put all fragments of a round in one block, so they were limited to 384 KiB divided equally:
3.8 KB per author, four times the mean. The 17 s test stampede gave 286 ms, but the full one gave 338 and 340 ms in
every window. The nodes' own histograms showed one slow validator. Another slot count had moved the most challenged
slot to a provider in Tokyo, whose responses come in bursts of about 26 per commit, and what did not fit waited for
the DAG. Authors now get equal shares of 256 KiB and share another 128 KiB, up to 16 KiB each.
