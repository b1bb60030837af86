# Replayed blocks of an abandoned history halted the chain

**Found by** a model that wrote none of the product.

**How it showed.** A peer sent each recovered validator its own last abandoned block. Each then waited to sign above that round, which the chain could not reach.

**Cause.** Any validly signed own block counts as the latest, which protects a stale disk from signing twice.

**Fix.** Partial. A process that has completed a recovery plan ignores own blocks that it does not hold, in consensus and in recovery answers.

**Test.** `abandoned_own_blocks_do_not_halt_the_recovered_chain`, and the original scenario now passes. `abandoned_own_blocks_do_not_halt_the_recovered_chain_after_a_restart` is an expected failure.

**Cost.** None.

**Attempts and wrong guesses.** Storing the flag was rejected: a backup would keep it, and then hide that it is stale. The cause is that signatures name no generation of the chain. Adding one changes every signed format, and was not attempted. A replayed handover of an abandoned epoch change has the same cause, by reading.
