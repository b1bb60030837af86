# A peer could remove challenges from a validator's lists

**Found by** a model that wrote none of the product.

**How it showed.** A Byzantine peer served true records without the slots of their challenges. `/v1/challenges` then omitted five certified challenges, with status 200.

**Cause.** A record may lack those slots once they expire, and the backfill accepted that at any age. The list took its first stored row for the boundary of expiry.

**Fix.** An answer without unexpired slots is used only after every responsive peer has been asked and a quorum has answered, and the answers are merged. The list computes the boundary from the latest challenge, so an absent slot gives `history_incomplete`.

**Test.** `backfill_asks_other_peers_for_omitted_challenges`. The original scenario passed 3 of 4 runs, and in the other the faulty peer was not chosen. Its control passes.

**Cost.** Slots that no peer has cost one request per peer.

**Attempts and wrong guesses.** The first fix counted a peer when it was asked, so timeouts of the honest ones let the omission stand. A model that reviewed it found that: `omission_does_not_stand_because_honest_peers_time_out`.
