# NVUE's XON threshold got a depth in place of a gap

## How it showed

An outside trial of the import and the export found it. A gap of 9,600 B was written as 186,240.

## Cause

The setting was taken for a depth. Cumulus Linux's table of PFC commands defines it as the bytes below XOFF.

## Fix

It is `switch.xon_offset`.

## Test

`nvues_xon_threshold_is_the_gap_below_xoff`. No real switch was tried.
