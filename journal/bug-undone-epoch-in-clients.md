# A running client keeps an epoch that a recovery has undone (open)

**Found in** the project's own records. A model that wrote none of the product reproduced it: after a `recover` that undid `adopt-compact`, and a second adoption with other parameters, a running daemon missed 3 of 3 challenges.

**Cause.** `Chain` is append-only, and hands out references to its epochs. A client fetches no handover for an epoch index that it knows, and a checkpoint does not name its epoch's digest.

**Not fixed,** and no fix was tried. A possible one: treat a certified checkpoint of an earlier epoch with a later commit time than that epoch's handover as proof, and compare the handovers after each gap in
commit times, since a client can miss the short return to the earlier epoch. The daemon would then have to replace its client and session, or execute itself again.

**Test.** The expected failure `client_leaves_an_epoch_that_a_recovery_has_undone`.
