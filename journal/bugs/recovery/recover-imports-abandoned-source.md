# `recover` imported a directory that was marked as abandoned

**Found by** a model that read the import.

**How it showed.** A node on a backup of an abandoned history exits and marks its directory. Until its next start, `recover --from` accepted that directory as a survivor, also with half of its files moved.

**Cause.** Only the own directory was checked for the mark, and such a backup holds no cutoff.

**Fix.** The command refuses a marked source. It still accepts `abandoned-N/`, which an operator names on purpose.

**Test.** `source_that_awaits_the_move_of_its_abandoned_data_is_refused` fails without the fix. No script showed it on a real node.

**Cost.** None.
