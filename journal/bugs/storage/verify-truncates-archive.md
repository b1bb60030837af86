# `history verify` truncated a damaged archive, and succeeded

**Found by** a model that wrote none of the product, on the released binaries.

**How it showed.** After one flipped bit, `verify` reported 90 of 106 checkpoints, with exit code 0. It had replaced the database with a shorter one.

**Cause.** It opened the archive as a node opens its history, with a repair that is reported only in a log that the command does not have.

**Fix.** `verify` and `import` open the file read-only, through the overlay that the salvage already had, and check every page. The header's checksum is checked too, because one flipped bit there makes redb open the previous commit.
`import` repairs a temporary copy of a damaged archive, and `export` names the damaged file.

**Cost.** `verify` fails for an archive without its checksum file, or whose export was killed between the header and its checksum, until the next export.

**Test.** `verify_changes_no_file_and_passes_only_a_whole_archive`.
