# An opening published the next period's seed

**Found by** a model that wrote none of the product, on the binary of 52d8e0b.

**How it showed.** A provider read the seed of another provider's challenge, built its proof for the next period from it 42 rounds early, deleted its file, and was `proved`.

**Cause.** Both kinds of seed were the seed chain's value itself. An opening that was seeded in the commit of the seed round therefore had the next period's seed.
At 5,000 challenges a second, every commit seeds one.

**Fix.** In version 4, a seed is a hash of the chain's value with a tag for its purpose. Both kinds are hashed, so the value itself is never published, and no later
value can be computed from a seed and a public commit digest.

Version 3 cannot be protected: the provider of that opening needs its seed, and a certified status holds it. The first period of version 4 is seeded by the last commits of
version 3, which 52d8e0b also evaluates, so its seed can still be early.

**Tests.** `no_opening_publishes_the_seed_of_a_period`. The same check fails in version 3, as `known_issue_openings_of_version_3_publish_the_next_period_seed`.
The simulator and the audit check that no period's seed is an opening's. The finder's script and its control both end with `invalid_evidence` and `missing`.

**Cost.** One hash per commit, and a protocol version.
