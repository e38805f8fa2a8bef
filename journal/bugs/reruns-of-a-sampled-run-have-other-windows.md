# The reruns of a sampled run had other windows

## How it showed

A review of the design found it in the code. A rerun differed from its run by more than its change, and `explain --causes` refused a run of another build that it could have repeated.

## Cause

Requirements choose the windows, and a rerun was given only those that were missed.

## Fix

It is given all of them. Its tables also go to `/var/tmp` unless `TMPDIR` is set, since `/tmp` may be memory.

## Test

`a_sampled_run_is_repeated_with_the_windows_that_all_its_requirements_chose`.

## Cost

None.
