# The explorer omitted extents and refunds, and misreported restarts

A model that wrote none of the product showed it on the real system. In a browser, "Challenges filed" was 0 above a list of 4, a refunded slash
showed no refund on its page or in the export, and a restarted validator showed healthy peers as down. In an outage, paging dropped the date of the
figures, and a failed export was not reported.

**Cause.** The count has only sampled challenges, and only the table fetched refunds. Only the alerts waited for a condition to last. The date and
the export state depended on a successful refresh.

**Fix.** The page and `quota` count extents too, and verdicts and exports fetch the refund. A peer is `unconfirmed` for its first 3 s of absence. The
date belongs to the figures on the page, and an export writes its state at once.

**Test.** Five tests in `tools/explorer/faults.test.js`.

**Cost.** The table shows an absent validator 3 s later.
