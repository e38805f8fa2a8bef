# A sampled run ignored a window that had held all of it

## How it showed

A comparison with packets on drawn scenarios found it. The only window had simulated the whole run, which took 155 µs. The sampled interval was 101 to 140 µs.

## Cause

Windows discarded the records of jobs' operations and of scale-up domains, so with either they could not give a run's figures.

## Fix

A window that begins with the run keeps all records until it is known whether the load ends in it.

## Test

`figures::a_window_that_holds_a_whole_job_gives_its_exact_figures` in the tests of `fabric-sampled`.

## Cost

That one window holds more records for a while.
