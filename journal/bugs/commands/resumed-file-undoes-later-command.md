# A resumed file of releases undid a later command

**Found by** a model that wrote none of the product, with a script against real processes.

**How it showed.** `market release --from-csv` was killed, and `market move` then gave one of the released slots to another provider. The documented rerun of the file released that slot again.

**Cause.** The journal kept an unfinished `move` or `release` only until the next command, so that it could not swallow a later, deliberate one with the same options. That reason does not hold for a file, whose rerun is the documented way to finish it.

**Fix.** An unfinished file is remembered until a command has reported its success.

**Test.** `market::resume::resumed_file_does_not_undo_a_later_command`. The script passes, with and without its control.

**Cost.** A file that was killed after its last row, and is much later applied on purpose, only finishes the earlier run, and says so. The next command applies it.
