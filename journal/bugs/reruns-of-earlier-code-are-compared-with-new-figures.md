# Reruns of earlier code were compared with new figures

## How it showed

A review of the design found it. `reruns.json` was tied only to its run's digest, and the build left out the crates that measure a sampled run's windows.

## Cause

The identities were lists of crates that were written by hand.

## Fix

They follow Cargo's dependencies, and each covers the one before: the build, the measuring with the reruns, and the judging. Reruns and verdicts record theirs.
A stored control still counts, since it has only times from the simulator that made its run.

## Test

`reruns_that_other_code_made_are_done_again`, in `crates/cli/tests/cli/causes/reruns.rs`.

## Cost

A change to a metric now changes the build. The causes of an earlier release's run lack their reruns until `explain --causes` does them, which it can only if
this build repeats that run.
