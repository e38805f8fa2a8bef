# The interval of a job's slowdown had a false lower end

## How it showed

A comparison with packets on drawn scenarios found it. A job's `slowdown_p99` was 8.8 with packets, and both intervals began at 12.9.

## Cause

The fluid model keeps totals of slices, whose percentiles can lie on either side of those of single slices. Only the upper end had been taken away.

## Fix

The interval has neither end.

## Test

`intervals::the_totals_of_slices_set_no_bound_on_the_slowest` in the tests of `fabric-sampled`.

## Cost

An estimate never surely fails a job's `slowdown_p99`, unless one window held the whole run.
