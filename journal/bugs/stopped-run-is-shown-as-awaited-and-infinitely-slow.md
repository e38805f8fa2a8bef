# A run that `until` stopped was shown as awaited and infinitely slow

## How it showed

`run starter --until 1ms` was listed with "no result so far". Its report had "iteration time never", "bus bandwidth 0 GB/s" and a failed mark.

## Cause

A stopped run counted as missing, and the worst possible figure of an unfinished load, which serves to rank it, was printed as a measurement.

## Fix

The scope notes which runs were stopped. Such figures are shown as "unfinished", and a requirement without any whole run as "not judged".

## Test

`a_run_that_until_stopped_is_neither_awaited_nor_failed_nor_given_figures_that_it_lacks`, in `crates/cli/tests/cli/verdicts/wording.rs`.

## Cost

JSON and CSV still have `inf` or 0 for such a figure, beside the run's status.
