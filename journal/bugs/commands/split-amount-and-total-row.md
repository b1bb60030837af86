# An unquoted `1,500` was read as 1, and a total as a payment

**Found by** a model that wrote none of the product, on the real system.

**Symptom.** `1,1,500` under `provider,amount,note` credited 1. A last row `Total,1,4000` credited the sum again. In reverse, `retrieve` refused the row of a file named `000.enc`, and sizes with thousands points.

**Cause.** A split was suspected only if another row was short. Nothing looked at labels. Only required columns showed the number format.

**Fix.** An amount, size or quota is refused if joining it with the next three digits gives a possible row. Identifiers keep the earlier rule, because `2,500` is usually a provider and an amount. A row is refused if a cell is only a word for a total, if it has such a word and a sum, or if it has all sums and lacks a label. Sums alone would refuse the payments 1, 1 and 2. A file name that could be such a group is printed with `./`.

**Test.** `amount_is_refused_if_the_row_has_two_readings`, `total_row_is_refused` and `optional_size_column_shows_the_number_format`.

**Cost.** A valid file with a number below 1,000 before an optional column of three digits needs quotes or semicolons. A total without any label column is still a payment.
