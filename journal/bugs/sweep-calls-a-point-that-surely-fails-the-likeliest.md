# A sweep called a point that surely fails the likeliest

## How it showed

An outside trial of the one rule for passing found it. The point that might pass was not named.

## Cause

Unsure and failed points were sorted together, by their estimates.

## Fix

Unsure points come first.

## Test

`a_run_whose_interval_holds_the_limit_is_shown_as_unsure`, in `crates/report/tests/report/sweep_page.rs`.

## Cost

None.
