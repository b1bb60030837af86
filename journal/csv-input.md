# Reading CSV files from spreadsheets

The registry is fixed in genesis, so a misread number is permanent: a wrong `size_bytes` makes every `merkle` proof for that
slot invalid. The reader may refuse a file, but must not guess.

## Decisions

- **The header settles the dialect.** The required column names are known, so the header is the first row that has all of
  them under one of four delimiters. That one rule also skips title rows and Excel's `sep=;` line. No statistical
  detection was built.
- **A formatted number is parsed twice**, with a decimal point and with a decimal comma, and accepted if only one reading exists
  or both agree. `1.048.576` and `5,00` pass; `5.000` is refused. The one exception is `"1,024"` in a comma-separated file, since
  spreadsheets with a decimal comma use semicolons.
- **Scientific notation is refused.** A spreadsheet shows 1073741824 as `1.07374E+09` and saves that. It parses to a whole
  number, which is wrong by 1,824 bytes.
- **A row with more values than the header is refused**, because an unquoted `1,024` in the last column would be read as 1.
- **Rows are collected and sorted**, not stored by identifier, so a mistyped identifier of 4 billion allocates nothing.

## Results

Each of the three example files was rewritten in 59 ways (encodings, line ends, delimiters, title rows, number formats,
damaged cells), and the chain id compared with the original's.

| Outcome | Variants |
| --- | --- |
| Expected result | 125 |
| Refused with the cause: damaged cells, absent columns, empty files, `5.000` | 47 |
| Refused although the content was equal: `0E+00` | 3 |
| Different, and rightly so: a header without rows | 2 |
| Misread silently | 0 |

The first version met the speed target of 5 s, so it stayed single-threaded: `genesis` takes 1.9 to 2.6 s and 160 MB for
2 million slots, and 16 to 17 s and 1.1 GB for 20 million (optimized dev profile, on a busy 32-core machine).
