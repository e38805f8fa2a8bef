# Start times with points between thousands shrank a thousandfold

## How it showed

An outside trial of the imports found it. Between tabs, `250.000` was read as 250 ns, although `1.250.000` in the same file was read as 1.25 ms.

## Cause

`CsvTable::number` judged each field alone, and doubted a point only between semicolons.

## Fix

One rule holds for every separator: a point before three digits marks decimals only if commas separate the fields or another size or time shows so, and none shows the opposite. Otherwise the number is refused.
Reading it as thousands was rejected, because a stored run's copy of such a file must keep the meaning with which it was simulated.

## Test

`a_point_before_three_digits_marks_decimals_only_if_the_file_shows_so`.
