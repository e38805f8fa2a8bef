# The report on a scaled fabric gave the unscaled hardware

Found by an outside trial of the live fabric and its clients.

## How it showed

A fabric at `--scale 4` had 25 Gb/s and 1 MB of buffer. `report` and `explain` said 100 Gb/s and 4 MB.

## Cause

The record's scenario had the scale only in a comment, which only the crate `live` read.

## Fix

`--scale` sets the scenario's key `scale_down`, and `Scenario::build` applies it. So every reader of the record builds the fabric that was run. The comment in an earlier record is read as that key.

Writing scaled values into the scenario would have meant rewriting topology and fault files, and would not have mended earlier records.

## Test

`live::hardware::the_record_of_a_scaled_fabric_describes_the_hardware_that_was_run`, and `the_scale_that_an_earlier_live_fabric_gave_in_a_comment_applies` in the crate `scenario`.

## Cost

One more key.
