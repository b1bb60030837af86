# A full disk under the history gave an error without a file name

**Found by** a model that wrote none of the product.

**How it showed.** "the history database failed: I/O error".

**Cause.** History errors had no path.

**Fix.** `StorageError::History` names `history.redb`.

**Test.** `history_that_contradicts_a_snapshot_is_not_served_and_is_renamed` asserts the name in the error of the same path. A full disk was not run.

**Cost.** None.
