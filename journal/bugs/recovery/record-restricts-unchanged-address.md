# An address record made the validator's other address undialable

**Found by** a model that wrote none of the product, on the real binaries.

**How it showed.** The peers' names in genesis resolved to private addresses, and the validators changed only their public `api_url`. The chain halted at the second restart. In the reverse case a daemon was slashed.

**Cause.** One flag said that both addresses must be public, if a record had changed either.

**Fix.** Each address has its own. It has no cost.

**Test.** `record_restricts_only_the_address_that_it_changes`.
