# A length that was edited in an exported list of cables was ignored

Found by an outside check of the imports and exports.

## How it showed

With `metres` changed to 300, every cable kept its old delay, and no note said so.

## Cause

A cable kept both values, and the delay won.

## Fix

A row or an edge whose length and delay disagree by over a metre, in copper and in fibre, is refused with both. So is one with two rates or two lengths. An edge's own length replaces a graph's default delay, and the other way round.

Taking the longer, as between two files, was rejected: a user who shortens a cable would still be overruled.

## Test

`import_tables::columns_or_attributes_that_contradict_each_other_are_refused` and `a_cables_own_length_replaces_the_graphs_default_delay` in the tests of `config`.

## Cost

Whoever edits `metres` must empty `delay`.
