# A page of summaries aborted every validator that served it

**Found by** a model that wrote none of the product, with a Byzantine peer on real processes.

**How it showed.** 26 keys with 6% of stake got 4.5 million empty, conflicting blocks ordered. The next request for a summary page, also from an honest validator that had been down,
aborted all three running validators: `a message has 18071474 bytes, but a segment holds less than 16 MiB`. The summaries stay in the log, so a 14-byte request aborted them again after each restart.

**Cause.** A summary has 4 bytes per ignored block, and a page had 512 summaries of any size. The transport panicked on a frame that its 3-byte length cannot describe.

**Fix.**
- A page ends at 1 MiB, or after one larger summary. The wire format is unchanged, because a page could always be short. A log that already holds such commits is served.
- A summary that alone exceeds the 9 MiB of a message, which takes 2.3 million ignored blocks in one commit, is answered like a pruned one. The peer then installs a snapshot.
  We did not split such a summary: that needs a new message, which validators of protocol version 3 cannot decode.
- The transport closes the connection, with a message, instead of panicking on any frame that is too long.

We read the other messages that a validator builds from foreign data: fetch responses, recovery answers, equivocation proofs, acknowledgements, chunks and fragment responses. Each has a limit in bytes.

**Tests.** `summaries_that_exceed_one_message_are_split_into_pages`, `summary_that_fits_in_no_message_is_answered_like_a_pruned_one` and
`message_that_fits_in_no_segment_closes_the_connection_without_a_panic` all failed before the fix. In the original scenario the pages now have 1,000,294 bytes, and no validator exits, before or after a restart.

**Cost.** The server looks each summary up separately, so that it never copies more than one page. Under this attack a requester gets one page per probe, about 260,000 ignored blocks in 300 ms.
