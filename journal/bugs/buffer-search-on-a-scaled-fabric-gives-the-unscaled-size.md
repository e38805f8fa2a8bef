# The buffer search on a scaled fabric gave the unscaled size

## How it showed

An outside trial of other fixes found it. With `scale_down = 4` it answered 7.66 MB for switches that had a quarter of that.

## Cause

It gave the value that it had set, which the scenario then divides.

## Fix

All its sizes are those that are simulated, and its heading names the scale.

## Test

`the_buffer_of_a_fabric_that_is_scaled_down_is_the_one_that_was_simulated`, in `crates/cli/tests/cli/searches.rs`.

## Cost

None.
