# `--survive link` never cut the second table of reads

## How it showed

An outside check of the searches found it. A table of 400 reads and a table of one had the same tag. A p99 under 1 ms was confirmed, and one lost packet of the small table made it 67 ms.

## Cause

Cuts were chosen for each tag, but metrics are taken for each table.

## Fix

Cuts and timeouts go by `fabric_measure::Part`, the very type by which metrics are split. See [the new method](../1850-surviving-any-cut.md).

## Test

`a_small_table_of_reads_is_cut_although_a_large_one_has_its_tag`.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
