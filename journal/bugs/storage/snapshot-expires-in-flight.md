# A snapshot expired between its checkpoint and its first chunk

**Found by** a model that wrote none of the product.

**How it showed.** A validator whose round trip exceeded two snapshot intervals never caught up: with a 1 s round trip and a snapshot at each checkpoint, and with the default parameters at 45 s.

**Cause.** A download takes two requests, for the checkpoint and then for the state. The peer pinned the snapshot only at the second, and keeps two without a pin. So the first chunk was always refused.

**Fix.** The answer with the checkpoint sets the pin.

**Test.** `snapshot_stays_available_for_the_peer_that_was_sent_its_checkpoint` failed before the fix. In the original scenario the validator now catches up in 5 s, like its control.

**Cost.** A peer that declines the snapshot leaves its pin for 64 saves. The limit of four pinned snapshots is unchanged.
