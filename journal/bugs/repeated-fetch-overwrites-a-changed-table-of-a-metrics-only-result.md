# A repeated fetch overwrote a changed table of a result without tables

## How it showed

An outside check of the fixes for upgrades found it, in one of those fixes. A result was fetched whole, and one table was edited. The same fetch made the tables again over it, and exited with 0.

## Cause

[Completing a folder](results-without-tables-are-out-of-reach-after-an-upgrade.md) took any damage for a lack of tables.

## Fix

Only a folder that has no table at all, and whose other files are as they were stored, is completed. Any other is refused with nothing changed.

## Test

`a_repeated_fetch_of_a_result_without_tables_keeps_a_table_that_was_changed`.

## Cost

None.
