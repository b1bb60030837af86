# A forged file could make `verify` show "Valid verdict"

A model that wrote none of the product found it on the real system. Escape sequences in a field name erased the line `is NOT valid`, and
printed another.

**Cause.** The JSON parser quotes unknown names, and its error was printed as it was.

**Fix.** The error about an evidence or receipt file is escaped to one line. Every diagnostic of the command line also has its control
characters escaped.

**Test.** `verify::file_cannot_write_to_the_terminal`. The script that showed the bug now passes, with and without its control.

**Cost.** A line of a diagnostic is cut at 1 KiB.
