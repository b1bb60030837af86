# A snapshot of many small segments took a round trip for each

**Found by** random schedules with extents: seeds 402002527 and 402002556, 2 of about 1,000. A returning validator was still catching up 60 s after the last fault.

**Cause.** A peer served one blob at a time, whatever its size. With the smallest `segment_items`, a snapshot of 46 kB has about 200 segments, so three peers needed 8 s for it. By then they had pruned the commits after it, and the validator fetched the next snapshot, for ever.
The extents only make the state larger. With the default limits segments are larger, but a small state change can still consist of many that are far below a chunk.

**Fix.** A peer serves four segments at once if each has at most an eighth of a chunk, as it does for the small blobs of the history. Up to 32 are in flight instead of 8, if they fit in one chunk together. So no more bytes are in flight than before.

| Schedule | Before | After |
| --- | --- | --- |
| 402002556, 8 timings | All fail | At most 21% of the catch-up timeout |
| 402002527, 60 timings | At most 41%, and its own timing failed | At most 1% |

The two parts were not measured apart. A higher minimum of `segment_items` in the generator would have hidden the cost instead.

**Test.** `snapshot_of_many_small_segments_downloads_faster_than_the_chain_advances`. It was not measured on real processes.
