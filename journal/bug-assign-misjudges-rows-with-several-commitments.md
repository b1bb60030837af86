# `market assign` misjudged rows with several commitments

**Found by** a model that wrote none of the product. Such rows come from `provider index` on a machine without a genesis file.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `merkle` network applied a file, adopted `compact` and applied it again: 3 files then had 6 slots | A row was compared with existing slots by its two `compact` commitments only | The plain `commitment` counts too | `commands_are_repeated_after_the_epoch_has_changed` |
| The documented replacement of unkeyed slots skipped every row, and exited with 0 | Our regression. Without a genesis file `index` must print the unkeyed commitment for a `genesis` of 0.3.0, and `assign` had begun to skip such rows | `--all --proof-scheme compact` then adds the column `replaces_slot` | The end of `index_without_an_answer_gives_no_file_a_second_slot` |

Both tests failed before the fix.

**Cost.** One more column in that case.

**Rejected.** Omitting the unkeyed column would give a network that 0.3.0 founds commitments that nobody can prove.
