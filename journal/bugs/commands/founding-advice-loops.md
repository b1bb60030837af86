# The advice for a new network that waits for `operator` kept it halted

**Found by** a model that wrote none of the product.

**How it showed.** The recovery guide told all operators to delete their directories and run `init`. Those who had run it before only got the warning about a second `init`, and then counted as lost too.

**Cause and fix.** The sentence is meant for those who skipped `init`, and now says so. No code changed, so there is no test.
