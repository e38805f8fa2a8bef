# The import refused a marking probability of 0 without naming its place

## How it showed

An outside trial left it as a lead. A WRED profile with a `green_drop_probability` of 0 stopped `config import`.

## Cause

SONiC allows 0, but a scenario's Pmax must be above it. The error came from the finished scenario.

## Fix

Such a queue marks nothing up to its upper threshold and everything beyond, so both thresholds get that depth. A note says so.

## Test

`a_marking_probability_of_zero_is_a_step_at_the_upper_threshold`. No real switch was tried.

## Cost

None.
