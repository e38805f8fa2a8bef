# More seeds for a design left the old cheapest design standing

## How it showed

An outside trial of verdicts and advice found it. After more seeds made the winner fail, `designs.json`, its page and `serve` still recommended it.

## Cause

Only `verdict.json` had a scope.

## Fix

A verdict on designs has the joint scope of its designs' verdicts. So `run` removes it, and `serve` checks it, like any other.

## Test

`more_seeds_for_one_design_do_not_leave_the_old_answer_standing`, in `crates/cli/tests/cli/designs.rs`.

## Cost

None.
