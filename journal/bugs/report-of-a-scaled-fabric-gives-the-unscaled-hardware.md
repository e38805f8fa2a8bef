# The report on a scaled fabric gave the unscaled hardware

Found by an outside trial of the live fabric and its clients.

## How it showed

A fabric at `--scale 4` had 25 Gb/s and 1 MB of buffer. `report` and `explain` said 100 Gb/s and 4 MB.

## Cause

The record's scenario had the scale only in a comment, which only the crate `live` read.

## Fix

The scaling has moved to the crate `scenario`, and whatever reads a run's folder for a report applies the scale in that comment. That mends earlier records too.

We first made the scale a key of the scenario. A trial of the fix showed that `buffer` then named unscaled sizes, and that `config export` scaled rounded values twice. Writing scaled values into the scenario would have meant rewriting topology and fault files.

## Test

`live::hardware::the_record_of_a_scaled_fabric_describes_the_hardware_that_was_run`.

## Cost

None. `run` on the record's `scenario.toml` still simulates the unscaled fabric.
