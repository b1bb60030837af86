# A large page of summaries kept a returning validator from catching up

**Found by** a model that wrote none of the product, as a variant of [the abort](oversized-summary-page.md).

**How it showed.** With 2.6 million ignored blocks, a page had 10 MiB. The returning validator logged `a message has 10428446 bytes, the limit is 9437184`, closed the connection, and asked for the same page again.
It was still at round 0 after 60 s. Only pages carry the peers' claims, so it never learned of a snapshot either.

**Cause.** The same page without a limit in bytes.

**Fix.** The limit on pages, and two changes in the requester that short pages need:

- It kept only *consecutive* pages of a peer. On a slow link one probe asks for several pages at fixed distances, so the second short page would have replaced the first before a third of the stake
  had attested it. Limiting the page alone would have moved the failure to round trips of 6 s or more. The requester now keeps a map from commit index to the summary's hash.
- It kept whole summaries of every peer, so each Byzantine key could hold 10 MiB. It now keeps a summary only once it is attested, and stops probing while the attested ones name a million ignored blocks.

**Tests.** `short_page_is_attested_although_a_later_page_of_its_probe_has_followed` and `attested_summaries_are_limited_in_bytes`, written with the fix, and the tests of the page limit.

**Cost.** One hash per received summary.
