# Rows of `provider index` gave files a second slot

**Found by** a model that wrote none of the product, by reading. Tests with real processes then showed three cases.

| How it showed | Cause | Fix | Test, which failed first |
| --- | --- | --- | --- |
| With `--all` or without an answer, each file with an unkeyed slot got a keyed one too | The row had only the keyed commitment, so `market assign` could not match it | Such rows have both columns, as before founding. `--all --proof-scheme compact` still replaces unkeyed slots | `index_without_an_answer_gives_no_file_a_second_slot` |
| After `adopt-compact`, a failed list of slots gave every `merkle` file a `compact` row | The failure was only a warning | It is an error, unless the scheme is still that of genesis | `index_fails_if_it_cannot_tell_which_files_have_a_slot_of_the_earlier_scheme` |
| The scheme changed during the run, or the first query failed, and the rows had commitments that nobody can accept | The two queries were not compared | A difference is an error | `index_fails_if_the_scheme_of_new_slots_changes_while_it_reads` |

**Cost.** Two more columns in those runs.

**Not changed.** After `adopt-compact`, a run without any answer takes `merkle` from the genesis file. Files with a `merkle` slot are then skipped, and the other rows become offers that no daemon accepts, which cost nothing.
Indexing for all schemes instead would take ten times as long on every `merkle` network, and `market assign` would then give the `merkle` files real second slots.
