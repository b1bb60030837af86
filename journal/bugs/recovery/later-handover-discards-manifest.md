# An updated genesis file made a validator discard the manifest that it had applied

**Found by** a model that wrote none of the product, on the real binaries.

**How it showed.** A validator applied the bundle, and started after one more handover, with the updated file. It moved its intact data aside, and with another validator down the chain stayed halted.

**Cause.** The data was kept only if the manifest was the only new handover. A peer sends it alone, but a file gives all at once.

**Fix.** It is kept if the first new handover is the applied manifest, and no later one is a restart. It has no cost.

**Test.** `late_validator_keeps_its_applied_manifest_beside_a_later_handover`.
