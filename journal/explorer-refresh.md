# Refreshing the explorer

**Problem.** The overview replaced each changed panel every second, which took the keyboard focus and dropped
a click whose press and release lay on either side of a refresh. The other views rendered once, so they went
stale under a live header and kept an error after the validator returned. List positions lived in closures.

**Decision.** Every view is a function of the URL and the API, rendered each second and merged into the
document. Recovery, Back, reload and sharing then need no code of their own.

| Way to merge | Result |
| --- | --- |
| Replace, then restore the focus | Still loses clicks, text selection and scroll offsets |
| A library such as morphdom | The page has no build step and no outside assets, so it would be a vendored copy, with hooks for the two rules below |
| Keyed update in place (`update.js`, about 50 lines) | Chosen |

Keeping nodes is not enough. The list of certificates moves by a row each second and holds eight, so:

- a pressed link moves away before the release. Refreshes pause during a press, and for 1.5 s after the pointer
  moves over a link in a table. A pause for the whole hover would freeze the page under a resting pointer.
- a focused row leaves the list after 8 s. It stays, dimmed, until it loses the focus.

**Colors.** "Not missing" was green, but a certificate gives that verdict also to a slot without a provider.
It is now neutral for proofs. The ledger does not record why a slot lost its provider, so the page names both
eviction and release.

**Quorum.** A paused validator keeps its connections, and once rounds stop it is only one round behind, so it
counted as healthy. While rounds are stalled, a validator without a block in the highest round is unresponsive.

**API additions.** Newest-first pages could have come from a binary search over `cursor`: about 20 sequential
requests per refresh at a million slashes. `order=descending` is one reverse scan of the existing index. The
slash for a missed challenge had no lookup by slot until its period closed, hence `/slash`. A provider's view
makes 21 requests per refresh, 15 of them for those lookups.

**What failed.** Hiding a table's header with `display: none` on narrow screens removed it from the
accessibility tree, which the existing test caught by its row count. It is now clipped.
