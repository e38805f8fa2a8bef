# Lists of cables and switches were refused once a spreadsheet had saved them

Found by an outside check of the imports and exports.

## How it showed

With semicolons, tabs, quotes, capitals or columns in another order, the list was "no kind of configuration".

## Cause

The lists were known by their first bytes, and had a reader of their own.

## Fix

They go through the reader of flows and faults, which `scenario/user_table.rs` offers to other crates. Unknown columns get a note.

## Test

`import_tables::a_list_gives_the_same_scenario_however_it_is_saved` in the tests of `config`.

## Cost

None.
