# On a slow uplink a batch of acceptances never completed

**Found by** a model that wrote none of the product. With 256 kbit/s, 498 of 500 moved slots were still pending after 150 s and 4.6 MB, although their proofs cross the same link in 86 s.

**Cause.** Up to 1 MiB went out at once. That missed every timeout, the copies divided the link, and the next batch was as large.

**Fix.** A batch is sized by the duration of the last one, to take 1 s plus 8 rounds. It starts at 16 KiB and at most quadruples.

**Test.** `batch_is_what_the_uplink_delivers_in_about_two_seconds`.

**Script.** 0 of 500 pending, after 2.0 MB. The control passes.

**Cost.** On a fast link, the first megabyte takes four commits instead of one.
