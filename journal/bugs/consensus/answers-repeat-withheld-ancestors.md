# Fetch answers repeated the withheld history

**Found by** `revealed_history_pauses_commits_for_less_than_a_second`, which failed whenever a change of the blocks' bytes shifted its timing. It had been loosened to 1.7 s for one seed of three, and the cause was unknown.

**Cause.** Two mechanisms that are each right were wrong together. An answer adds all withheld ancestors of a requested block, so that a chain costs one round trip. The [credit](../../reference-credit.md) has the victim cite a history two to four rounds at a time.
So the answer for round 3 held rounds 2 and 3, that for round 6 held 2 to 6, and that for round 8 held 2 to 8: the bytes grew with the square of the history. In a trace, about two of three relayed blocks were ones that the requester had.
Answers of 430 KB for 20 peers outlast the request timeout of 300 ms, and after 500 ms the requesters add history requests and second sources, whose answers were as large.

| Option | Result |
| --- | --- |
| The request names the requester's highest round of each author | It changes a message, and an author that omits its own parent makes those rounds meaningless |
| Stop at the history of the requester's latest block | Exact, but that block usually predates the previous answer, and a small request could cause a long traversal |
| A longer timeout | It keeps the duplicates, and helps a silent source |
| **The server remembers the withheld blocks that it has sent on each connection** | Chosen. At most 2,048 identifiers per peer. A query for one of them shows that the requester dropped them, and clears the set, so a chain still takes about three round trips |

| Longest pause, simulated | Before | After |
| --- | --- | --- |
| 31 validators | Of 80 seeds, one took 1.56 s and five 0.92 to 0.95 s | Of 160 seeds, none took over 0.81 s |
| 100 validators, one seed | 1.4 s, as documented earlier | 0.80 s |

The first commit after genesis takes 0.79 s, so the test cannot show shorter pauses.

**Tests.** That test has its limit of 1 s for every seed again, including the slow one, and the one with 100 validators has 1 s instead of 2.
`withheld_ancestors_are_sent_again_only_after_a_repeated_query_or_a_new_connection` checks the answers.

**What remains.** A second source and a history request still duplicate an answer that takes over 300 or 500 ms.
