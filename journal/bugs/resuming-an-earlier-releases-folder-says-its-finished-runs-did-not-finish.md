# `run --resume DIR` never finished an earlier release's folder

## How it showed

An outside check of the servers and the upgrade of 265ee6e6 found it. 8e71031c was killed in the last of four runs. The new build did that run, and then called the other three unfinished, however often it was repeated.

## Cause

Only the interrupted run was done again, and a verdict keeps to one build.

## Fix

The earlier build's runs of an unfinished comparison move to `DIR/build-…`, and each leaves a run of this build that has yet to begin. See [Journal 1703](../1703-three-rules-for-upgrades.md).

## Test

`a_comparison_that_an_earlier_release_began_is_finished_beside_its_runs`, on folders of 8e71031c and 265ee6e6 in which one run had not begun. Each digest is that of the same command in a new folder.

## Cost

The finished runs are simulated again, and the folder holds both.
