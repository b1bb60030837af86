# An archive of the history

**Problem.** Only validators held the whole verdict history. Damage to the same range at all of them, or one operator who deletes all directories, left only the evidence files that somebody had saved.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Source | A route with whole records, so the exporter needs no key and no peer port | Assembling records from the paged lists takes several requests per checkpoint. An observer keeps the same data, but downloads all payload |
| Format | The history database, under another name | Append-only files could be copied during an export, but need their own checksums, torn tails, index and repair |
| Trust at import | Only the hash chain below a digest that the node trusts | Trusting the certificates would allow an import before the first start. But those of an abandoned history are valid too, and the node would serve them |
| An abandoned end | The export fails | Truncating it would delete the only evidence of what a recovery has abandoned |
| Certificates | One in 32, and those of closes | All of them cost 13 hours of pairings per year of history (computed) |

The cost of the third row is that an archive which ends inside a range that everybody has lost cannot be imported.

A record can have 170 MB, so the route serves chunks of 2 MiB. It encodes the record again for each, as the server of a backfill does. That is quadratic, 14 GB of encoding for the largest record (computed), and is not fixed.

On a busy machine, in the dev profile, 11,009 checkpoints with two periods of 700,000 misses each (182 MB) took 8.8 s to export and 1.5 s to verify.
