# The export of an interrupted condensed run silently lacked rows

## How it showed

Found by an outside trial of the packet engine. A run was stopped after 86,160 deliveries. `export RUN deliveries` printed none, and exited with 0.

## Cause

`with_all_rows` passed an interrupted run on as if it had all its rows.

## Fix

Such a run has no digest by which to check new rows. The command shows what was stored, says to resume the run, and exits with 3. The library gives the same error.

## Test

The command's `an_interrupted_condensed_run_says_that_its_export_lacks_rows`.
