# Making a response's receipt final

**Not built.** A response is answered under terms that one validator has streamed, so its receipt is provisional until a certified status shows those terms. On 100 machines the
confirmation's p99 is 4,305 ms, against the receipt's 412. With a Byzantine author, `bench` also counts the receipt only then, which makes that mix's p99 about 3.5 s on the scale model instead of 0.3 s.

The design below is computed, apart from the 3.0 s.

1. Each checkpoint gets an `opening_root`: a Merkle root over the openings seeded since the previous one, sorted by provider. The certified event log may serve.
2. The challenge stream sends an opening once its checkpoint is certified, with its path (about 420 bytes), and the certificate once per connection and checkpoint. The window starts at the announcement, so the provider loses no time.
3. A session answers only certified terms, so the first covering receipt is `Confirmed`. That deletes `ProvisionallyConfirmed`, the permits for streamed claims, the pausing of streams, `request_terms` and the early status polls. Hidden challenges are still found by the regular status.
4. Cost: one BLS verification (1.5 ms) per daemon and checkpoint that has a challenge for it. Challenge latency rises by the wait for a checkpoint (up to 10 rounds) and its certificate (4 rounds). Its p99 was 3.0 s in the scale model's `pause`, so 3,500 ms needs either checkpoints every 5 rounds, or opening intervals that end so that the seed falls just before a checkpoint. The latter makes responses arrive in one burst a second.
