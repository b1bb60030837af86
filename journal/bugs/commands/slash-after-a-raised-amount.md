# After `slash_amount` rose, `explain` omitted a slash and `verify` refused it

A model that wrote none of the product showed it on the real system. A challenge of the last old period was missed in the next epoch, which the
genesis file lacked.

**Cause.** The amount was compared with the last known epoch, even for a slash that a certificate proves.

**Fix.** Only a slash without a proof is compared, and only if its miss is in a known epoch. `explain` now fails instead of omitting a slash that it
cannot verify. It also verifies receipts after it has followed the handovers, which `--wait` had done before.

**Test.** `slash::amount_is_limited_only_for_a_miss_in_a_known_epoch`.

**Cost.** None.
