# A concatenation of two CSV exports lost the first

A model that wrote none of the product found it on the real system. `cat semicolon.csv comma.csv` gave 100 of 200 deposits or genesis slots,
with exit code 0.

**Cause.** The reader searched the first 16 KiB for a comma header before it tried other delimiters, and skipped all before the header as
titles.

**Fix.** The header is the first row that names the columns under any delimiter. Each later header starts a section with its own delimiter
and number format. A row above the first header that has two numbers or digests is refused.

**Test.** `concatenated_files_may_differ_in_delimiter_line_end_and_number_format` and `data_rows_are_never_taken_for_titles_or_cells` fail
with the old reader. Of 177 generated variants of the example files, none is misread. The script that showed the bug now passes, with and
without its control.

**Cost.** The file is held in memory and parsed twice. A title row with two numeric cells is refused.
