# `--survive link` excused the loss under one cut by an allowed loss under another

## How it showed

An outside trial of the one rule for passing found it. The outcome was `meets`, although one cut lost a load that had no limit.

## Cause

The merged result took one load's losses from one cut, and the total from another. No release had that.

## Fix

All losses come from the worst cut.

## Test

`a_loss_that_a_limit_allows_under_one_cut_excuses_none_under_another`, in `crates/study/src/advise/goal.rs`.

## Cost

None.
