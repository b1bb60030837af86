# A provider that dripped a file was never challenged

**Found by** the [review of retrieval](../../review-retrieval.md). One extent per `--timeout`, or 2 KB/s, reset the only timer, so 1.5 GB took eight days although challenges carry 64 KB/s.

**Options.**

| Option | Verdict |
| --- | --- |
| A shorter default timeout | It also fails every request on a slow link |
| Challenge below the full rate of challenges | A customer whose own link has 256 kbit/s would spend its quota, and gain nothing |
| Challenge beside the direct download, from the other end of the file | The fastest, but every download would use quota |
| **Challenge below a quarter of that rate, and return to the provider when the quota ends** | Chosen. A wrong judgment costs only quota, because an honest provider answers, and no download fails that succeeded before |

The rate counts all of a provider's files, and only the time in which a download waits for it. Otherwise a slow provider that holds all eight requests would get a fast one challenged. The backoff after `busy` counts, or that answer would stop the clock.

**Remains.** A provider can deliver at 16 KB/s instead of 2.

**Test.** `slow_provider_is_challenged_and_delivers_what_exceeds_the_quota`, which failed first.
