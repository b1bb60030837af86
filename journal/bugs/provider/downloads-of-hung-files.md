# One download of four hung files got all intact slots slashed

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. Under a limit of 30 tasks, one `retrieve --manifest` left 11 stalled workers, and the next period lost all 12 intact slots.

**Cause.** The download lane gave four workers to one path before the first had timed out. A proof that returned from an intact range then cleared the path's record, so four more followed.

**Fix.** The download jobs of a path run one at a time, and none starts while an earlier one has left a killed worker. So downloads add no stalled worker to the one that a dead file's proof would cost.
My first version held the permit until that worker exited. A model that tested it showed that one lost read then blocked a provable file's downloads for good. Now a proof that returns admits the next download, twice at most, so a file with dead ranges costs up to three workers.
The permit is per volume, so a new mount gets a new one. Downloads from a coarse summary also stay in the download lane, where they yield to responses.

Allowing further workers while the volume has spare ones would have kept the rate, but lowers the documented tolerance by three workers, because the task limit shows only when a fork fails.

**Cost.** With [verified parts](renamed-file-leaks.md), one large file is now read, masked and hashed by one worker instead of masked by four. These are three alternating runs of `tools/retrieval-benchmark.sh` on 32 idle cores, without link-time optimization, each with its last download:

| | Before | After |
| --- | --- | --- |
| 1.5 GB over loopback | 6.15 (a busy host), 2.47 and 1.92 s | 13.55, 12.59 and 10.61 s |
| 1,000 files of 20 KB | 1.18, 0.49 and 0.46 s | 0.64, 0.45 and 0.46 s |
| The daemon's peak memory | 43 to 49 MiB | 49 to 54 MiB |

That is five times slower, and I had guessed two. The two changes were not measured apart. 120 MB/s still fills a link of 1 Gbit/s, and is 240 times the default limit.
Only the read can hang, so the untried remedy is a second job that masks and hashes outside the path's lock.

**Tests.** `downloads_of_dead_files_cost_no_more_workers_than_their_proofs` and an earlier form of `stalled_download_blocks_the_next_until_a_proof_returns_and_three_block_it_for_good` both failed first.
