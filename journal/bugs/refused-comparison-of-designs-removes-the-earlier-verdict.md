# A comparison of designs that began no run removed the earlier verdict

## How it showed

With a mistyped `--cluster`, the command exited with 2 and had removed `designs.json` and `report.html`.

## Cause

The verdict and the list of designs were replaced before the first design opened its cluster.

## Fix

After any error, both are put back if the folder's runs and their digests are as they were.

## Test

`a_comparison_that_begins_no_run_leaves_the_earlier_verdict` in the command's tests.
