# The import simulated a watchdog from a row that SONiC discards

Found by an outside check of the import against SONiC's source.

## How it showed

A `detection_time` of 5 gave a watchdog of 5 ms, with the notes of a sound switch.

## Cause

The import took 1 to 60,000 ms. `createEntry` in `orchagent/pfcwdorch.cpp` (sonic-swss at 1ae8941ba) takes 100 to 5,000 for detection and 100 to 60,000 for restoration.

## Fix

Such a port has no watchdog, and a note under "Check these" says why. The same function also discards a row with an unknown field, an action that is not in lower case, or no detection time, so those count too. The export's rounding uses the same two ranges.

## Test

`import_watchdog::a_row_that_sonic_discards_gives_no_watchdog` in the tests of `config`.

## Cost

A watchdog in hardware has ranges of its own, and a vendor's SONiC may have other fields. Their users must set `[watchdog]` by hand.
