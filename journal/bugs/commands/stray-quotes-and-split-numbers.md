# A stray quote swallowed CSV rows, and `0,1,000,` deposited 1

A model that wrote none of the product found it on the real system. Files with 10,000 in deposits gave 3,000, 7,000, 1,000 and 10, with exit
code 0.

**Cause.** The `csv` crate accepts a quote that never closes. Two ditto marks are even a valid cell. Surplus fields passed if they were
blank.

**Fix.** A cell with a delimiter or a line break must appear in the file with its closing quote. A record in which two lines look like rows
is refused. So is a number followed by digits in an ignored column, if the row is too long, the digits are `000`, or they are three and some
row is short.

**Test.** `table::tests::data_rows_are_never_taken_for_titles_or_cells` fails with the old reader. The script that showed the bug now
passes, with and without its control.

**Cost.** A few valid files need a quote added, such as one with the reference `000` after the amount.

`0,1,500` under `provider,amount,note`, in a file whose rows all have three fields, is still read as 1 with the note 500. That is what it
means as CSV, and what a spreadsheet shows.
