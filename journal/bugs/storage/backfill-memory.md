# A backfill's memory grew with the history

**Found by** a model that wrote none of the product.

**How it showed.** 446 to 1,482 MiB for 200 periods of an outage of 60,000 slots.

**Cause.** The archive's queue was limited to 256 groups of any size, and its thread took 256 more.

**Fix.** The backfill pauses while 8 MiB of records await their sync. The queue counts bytes: catch-up pauses at 48 MiB, and the evaluator at 192 MiB. It keeps only the newest snapshot. The replay at start writes at 8 MiB.

**Test.** `backfill_pauses_while_its_records_await_the_disk`. The original scenario now peaks at 133 MiB for 200 periods and 151 MiB for 400, and its control at 120 MiB for 10. With the concurrent fetch of customers it peaks at 144 MiB for 400 and 124 MiB for 10. With 30,000 slots, 200 periods take 111 MiB.

**Cost.** A backfill proceeds at the speed of the disk.
