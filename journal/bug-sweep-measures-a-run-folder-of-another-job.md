# A sweep measured a run folder that had another job's name

## How it showed

A tester of [the fix for stored results](bug-stored-result-under-another-key-is-reused.md) put one run folder in the place of another. The repeated sweep gave links of 25 and of 100 Gb/s the same figures, and stored them.

## Cause

A finished folder without a matching result was taken for one whose command had been lost before measuring it. It was never compared with the job.

## Fix

Such a folder must be of this build, and have the job's scenario and inputs. Otherwise the run is done again. A scenario that differs is kept, as an edited one is.

## Test

`a_run_folder_that_has_taken_the_name_of_another_is_not_measured_for_it`, in `crates/cli/tests/cli/sweep.rs`, failed without the fix.

## Cost

None.
