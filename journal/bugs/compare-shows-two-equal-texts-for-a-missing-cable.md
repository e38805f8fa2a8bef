# `compare` showed two equal texts for a missing cable

It was found by an outside check of verdicts.

## How it showed

Both sides printed the first four cables.

## Cause

Lists of different lengths were printed whole, and then cut.

## Fix

Entries that both lists have are set aside, wherever they stand. The rest are paired if they are equally many, and otherwise listed as gone or new. Lists that differ only in order give one row, where a reordered list of cables gave about 500. Long values are shown from near their first difference.

## Test

`only_the_entry_that_one_side_lacks_is_listed_of_a_long_list`.

## Cost

None.
