# CSV rows were numbered by text line

A model that wrote none of the product found it on the real system. With line breaks in an ignored column, an error named row 2255 for
spreadsheet row 2050, and the documented resume made 5,186 deposits for 5,000 rows.

**Cause.** The number came from the CSV reader's line count. Blank lines and repeated headers also broke the rule of row plus count.

**Fix.** A row is a record or an empty line, as in a spreadsheet. Resuming [no longer counts rows](resume-deposits-twice.md).

**Test.** `table::tests::rows_have_the_numbers_that_a_spreadsheet_shows` fails with the old reader. The script that showed the bug now
passes, with and without its control.

**Cost.** None.
