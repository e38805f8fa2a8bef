# The fluid engine refused `random_faults` only after some runs

## How it showed

An outside trial of the estimates found it. A comparison simulated one seed, and then stopped at a seed that had drawn a freeze.

## Cause

Each run was checked only when it began.

## Fix

A comparison with drawn faults checks every seed before its first run.

## Test

`engines::a_drawn_fault_that_the_fluid_engine_lacks_is_refused_before_any_run` in the tests of `fabric-bench`.
