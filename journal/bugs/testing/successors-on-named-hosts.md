# `bench` never reached a successor on hosts with private names

**Found by** a model that wrote none of the product. With `--hosts` given as names, every `replace_validators` ended with `never_caught_up`, and "its last checkpoint and status are None".

**Cause.** A successor publishes its address, and a published address is dialed only if it is public, unless genesis has a private IP address or `allow_private_addresses`. A name does not show that it is private. The monitor discarded the error, which names that remedy.

**Fix.** A test network on given hosts sets the flag, and the violation quotes the last failed status request.

**Not changed.** A real network with private names still sets the flag itself. Deriving it from a lookup would let whoever controls a name, or one split-horizon resolver, turn the protection off.

**Test.** `published_addresses_may_be_private_if_the_hosts_are_names`. The script passes, with and without its control.
