# Suggested commands did not quote their paths

## How it showed

An outside trial of the clients found it. The commands that `init`, `advise` and a detached sweep offer failed for a folder with a space in its name.

## Cause

Only `run` quoted its paths.

## Fix

All use the same function.

## Test

`the_commands_that_are_offered_quote_their_paths`, in `crates/cli/tests/cli/init.rs`.

## Cost

None.
