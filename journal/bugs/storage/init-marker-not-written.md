# A validator that started on an empty directory left no marker

**Found by** a model that wrote none of the product.

**How it showed.** Three moved validators signed, lost their disks and ran `init`. Period 0 was certified twice.

**Cause.** Only `init` and a start that replayed a commit wrote the marker.

**Fix.** The log thread writes and syncs it before the first block that it logs.

**Test.** `validator_that_started_on_an_empty_directory_cannot_be_initialized_again`. The original scenario now passes, like its control.

**Cost.** None.

**Attempts and wrong guesses.** Writing it at every start would lock out an operator who ran `node` before `init` on a new network.
