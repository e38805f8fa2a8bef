# A sweep of `coverage` wrote two columns of that name

It was found by an outside check of searches.

## How it showed

pandas could not open `sweep.parquet`.

## Cause

Only Python renamed the first.

## Fix

The files call it `vary.coverage`.

## Test

`a_varied_key_with_the_name_of_another_column_gets_a_prefix`.

## Cost

None.
