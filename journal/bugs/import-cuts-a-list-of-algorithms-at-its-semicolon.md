# The import cut a list of algorithms at its semicolon

## How it showed

An outside trial of the fixes to the import and the export found it. `"NCCL_ALGO=ring;allreduce:tree"` is an item of a list in JSON or YAML, or an argument of `docker run -e`. The scenario gets `algo = "ring"`, with no note, though all-reduce runs on the tree.

## Cause

`Splitter::add` in crates/config/src/import/shell.rs ends a command at a semicolon unless a quote comes directly after the equals sign. `env_lists::items` gives only the lines of items, and not their text.

## Fix

In a quoted word or an item of YAML, a semicolon before a collective's name and a colon is a part of the list.

## Test

`a_semicolon_ends_a_list_only_where_a_shell_would_see_it`.
