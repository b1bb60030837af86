# `market assign` misjudged rows with several commitments

**Found by** a model that wrote none of the product. Such rows come from `provider index` on a machine without a genesis file.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `merkle` network applied a file, adopted `compact` and applied it again: 3 files then had 6 slots | A row was compared with existing slots by its two `compact` commitments only | The plain `commitment` counts too | `commands_are_repeated_after_the_epoch_has_changed` |
| The documented replacement of unkeyed slots skipped every row, and exited with 0 | Our regression. Without a genesis file `index` must print the unkeyed commitment for a `genesis` of 0.3.0, and `assign` had begun to skip such rows | `--all --proof-scheme compact` then adds the column `replaces_slot` | The end of `index_without_an_answer_gives_no_file_a_second_slot` |

Both tests failed before the fix.

**Cost.** One more column in that case.

**Rejected.** Omitting the unkeyed column would give a network that 0.3.0 founds commitments that nobody can prove.

**A second regression.** Another model broke the first fix within ten minutes. An `assign` that is in flight at the adoption leaves `compact` offers with `merkle` commitments, which nobody can accept.
Repeating the command used to repair that, and now skipped all 3,000 rows. `provider index` had always taken such an offer for the file's slot.
Both now match a commitment of the earlier scheme only with slots below the first `compact` one, which they find by bisection. That costs up to 32 queries per validator.
`offer_with_a_commitment_of_the_earlier_scheme_is_not_the_slot_of_its_file` failed before that.

**Left.** Those offers are still made, also from `index --all` or without an answer, which take the scheme of genesis. The same test has the expected failure.
Indexing for all schemes in those cases would remove the second cause, at ten times the time on every `merkle` network. It was not tried.
