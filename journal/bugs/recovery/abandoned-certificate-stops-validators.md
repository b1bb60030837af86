# A certificate of an abandoned history stopped every validator

**Found by** a model that wrote none of the product.

**How it showed.** After `recover` from a survivor that was behind, a validator with 1/13 of stake put an old certificate in a block. All others exited with a divergence, and again at each start.

**Cause.** The ledger took any valid certificate for another digest as proof of its own divergence.

**Fix.** In a new commit it only makes its block invalid. A validator that has diverged still stops when a quorum votes for another digest, or when it replays a commit that counted the certificate. No running chain holds such a commit, so no protocol version is needed.

**Test.** `certificate_of_another_checkpoint_is_a_divergence_only_if_it_is_valid_and_attested`, which replaces the test of the old rule. The original scenario now passes.

**Cost.** A diverged validator from which part of a quorum's votes is withheld stops at a later checkpoint.

**Review of mixed committees.** The rule has no version gate, so a second model compared it with release 0.3.0. Only one return value differs: where this release ignores the block, that one stops with a divergence before the commit yields a checkpoint. So no two running validators compute different checkpoints, and no stored history of that release holds such a commit with a successor. A gate would only bring the halt back.
