# The mempool dropped a timely response as a copy

**Found** in the project's own review of version 3, and shown on real processes by a model that wrote none of the product.

**How it showed.** Two challenges of one opening had deadlines 50 rounds apart. Just before the first closed, the provider sent a response that named it, and one that named
the second. All four validators admitted both, and the second challenge was missed.

**Cause.** The mempool takes all responses to one opening for the same change, and sends only the first. But a response counts only while the challenge that it names is open.

**Fix.** An entry keeps the copy that names the latest challenge, with the lowest clearing limit of such copies. If the entry ends and the opening is still unanswered,
that copy is queued, and the waiting clients follow it. No rule changes, so this protects every version.

Treating responses as different changes whenever their challenges were filed in different commits would have been shorter. But a provider could then send about twelve
responses per opening, each of which would count toward `queue_delay`.

**Tests.** `response_to_a_later_challenge_of_an_opening_counts_after_the_first_has_closed`. The script and its control both end with `answered`.

**Cost.** At most one more response in memory per queued response.
