# The replacement of unkeyed slots fails for files that are named by slot

**Open.** Found by a model that wrote none of the product.

**Symptom.** `provider index --all --proof-scheme compact` prints the files' numbers as identifiers, so `market assign` applies nothing and exits with 1. `--first-slot` avoids it.

**Cause.** `choose_slots` drops used identifiers only if it knows the slot count, and `--all` asks no validator.

**No fix was tried.** Dropping the identifiers would also end the links to the trees of those slots, which the same command makes, and there was no time to test that.

**Test.** `known_issue_replacement_rows_of_numbered_files_have_no_used_identifier`.
