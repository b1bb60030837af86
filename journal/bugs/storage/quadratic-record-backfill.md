# Serving one large checkpoint took quadratic time

**Found by** a model that wrote none of the product, on the unchanged release 0.5.0. A checkpoint that set the customer of 4 million slots had 172 MB. A returning validator was not ready after 330 s, and anybody could cause the same work through `/v1/records`.

**Cause.** Each chunk of 2 MiB read, decoded and encoded the whole record.

| Option | Verdict |
| --- | --- |
| Keep the encoding of the record that is being served | It takes the record's size in memory, and two clients with different records bring the old cost back |
| Write the encoding to a temporary file | It needs disk space on a volume whose exhaustion stops the node |
| Store records in chunks | A new stored format, and every entry twice |
| **Keep the offsets of the record's pieces** | Chosen. A piece is one stored group or 4,096 entries |

The first read of a record walks it once with one piece in memory. Small records take the same code, keep their bytes in the layout, and are not cached.

**Cost.** The order of a record's fields is now written twice. Every storage test of records compares ranges of both encodings.

**Remains.** A snapshot's segment and a commit are still read whole for each chunk.

**Test.** `chunks_of_a_large_record_read_each_piece_about_twice` counts pieces instead of time.
