# The import neither read nor listed the watchdog's row `GLOBAL`

Found by an outside check of the import against SONiC's source.

## How it showed

`BIG_RED_SWITCH` and `POLL_INTERVAL` changed neither the scenario nor the notes.

## Cause

A field was listed only if another field of its row had been read.

## Fix

The unread fields of a global row are always listed. An enabled `BIG_RED_SWITCH` is under "Check these", with its switches.

## Test

`import_watchdog::the_fields_of_the_global_row_are_reported` in the tests of `config`.

## Cost

None.
