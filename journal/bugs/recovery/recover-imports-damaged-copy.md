# `recover` imported a damaged copy

**Found by** models that wrote none of the product.

**How it showed.** One flipped bit in the copy's history gave exit code 0 and an empty history at every importer. One in an old segment stopped all importers at once, when a peer later asked for it.

**Cause.** `recover` opened its source like a node, which replaces a damaged history and reads only the newest segments.

**Fix.** It copies the source into a subdirectory of the own data directory, and checks every segment, snapshot, history row and hash link there. The source is only read. A log that ends after the commits that the replay reaches is refused too. Records that only the own directory holds are merged into the copy's gaps, where an import used to delete them.

**Test.** `damaged_or_incomplete_copy_is_refused_and_left_unchanged` and `import_keeps_the_verdicts_that_only_the_own_directory_holds`. The copies of both original scenarios are now refused.

**Cost.** Both steps of the command copy and read the whole directory.
