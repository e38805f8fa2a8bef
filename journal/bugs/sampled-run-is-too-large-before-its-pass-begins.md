# A sampled run was called too large without a try on one core

## How it showed

`a_sampled_run_is_too_large_only_once_it_has_been_tried_on_one_core` failed in one of two full runs of the tests. The worker gave the run up at its first lack of memory.

## Cause

A worker learnt that a run was sampled only when its pass began. At full coverage, the run first looks ahead with the fluid model, to see whether it has several spans. If the worker measured too much memory during that look, it took the run for a packet run.

## Fix

The run's process says that it is sampled as soon as it has read its scenario. The test is unchanged.
