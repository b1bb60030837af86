# A second process destroyed an archive

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** After `history verify` or a second export beside `history export --follow`, every command on the archive aborted in redb.

**Cause.** The archive took no lock, and the checksummed backend implements none of redb's. Every opening committed, and reused pages that the other process's root still named.

**Fix.** `export` locks the directory, and the readers share a lock and [write nothing](verify-truncates-archive.md). The guide now stops the export before the last one.

**Cost.** `verify` is refused while an export runs.

**Test.** `second_process_is_refused_while_an_export_has_the_archive`.
