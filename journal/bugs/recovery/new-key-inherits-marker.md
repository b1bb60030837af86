# A new key inherited the marker of the key that it replaced

**Found by** a model that wrote none of the product, on the real binaries.

**How it showed.** After `validator.key` was replaced on the same machine, `init` refused, and the candidate blocked the proposal that removed the stolen key.

**Cause.** The records are named by the key's file, and the `.initialized` marker was empty.

**Fix.** The marker lists the public keys that may have signed, and never loses one, so the old key cannot be initialized again either. An empty marker of an earlier release counts for any key, unless the `.period` record is another's.
The other records are harmless: `.period` is signed, `.position` names its validator, and `.restart` is true of the chain. It has no cost.

**Test.** `new_key_under_the_name_of_a_used_one_is_initialized_once`.
