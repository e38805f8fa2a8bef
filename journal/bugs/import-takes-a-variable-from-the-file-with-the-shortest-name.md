# The import took a variable from the file with the shortest path

## How it showed

An outside trial of the imports found it. Renaming a file moved RoCE to another priority.

## Cause

The order that is meant for an export's files was applied to all.

## Fix

A script's value comes before a script's default, and that before a `.conf` file, as in NCCL.

## Test

`import_scripts::a_value_beats_a_default_and_that_beats_nccls_own_file_whatever_their_names`.
