# Amounts with a decimal comma were misread

A model that wrote none of the product found it on the real system. `"1.250,000"`, `"5,000"` and `"750,000"` in a comma-separated file
deposited 756,250 instead of 2,005.

**Cause.** Each number was parsed alone, and a comma in such a file always marked thousands if it could.

**Fix.** A first pass keeps the notations in which every number under a header is valid. Conflicting numbers are refused, and an ambiguous
one takes the notation that the others show. A decimal comma in an ignored column also cancels the preference for thousands.

**Test.** `table::tests::one_file_has_one_number_format` fails with the old reader. The script that showed the bug now passes, with and
without its control.

**Cost.** A second pass over the file.

A comma-separated file whose only formatted numbers look like `"5,000"` is still read with thousands, because that is what spreadsheets with
a decimal point export.
