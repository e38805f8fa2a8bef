# `--until` turned a failing scheme into one that passed

## How it showed

An outside trial of verdicts and advice found it. `--until` stopped the five slow seeds of six, and the verdict said that the scheme met the requirement.

## Cause

A run that `until` stopped counted as interrupted, and so for nothing. `stop_at_miss` did the same.

## Fix

Such a run has a termination of its own. Its scheme is not ranked, and none of its requirements is marked as passed.

## Test

`the_seeds_that_end_before_until_do_not_make_a_pass`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
