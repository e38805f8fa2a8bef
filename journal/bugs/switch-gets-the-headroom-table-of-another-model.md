# A switch got the table of headroom of another model

Found by an outside check of the imports and exports.

## How it showed

Tomahawk leaves without a `pg_profile_lookup.ini` got the headroom, reserve and threshold of the Spectrum spines, with no note.

## Cause

The last resort was the first table, whoever it belonged to.

## Fix

A table belongs to switches, to a model or to all, and is lent only between switches of the same `hwsku`, with a note. One that was given for several models gets a note under "Check these". See [Journal 1870](../1870-whose-each-imported-value-is.md).

## Test

`import_sources::a_table_of_headroom_is_lent_only_to_a_switch_of_the_same_model` in the tests of `config`.

## Cost

None.
