# A cluster gave each batch of automatic seeds a final verdict

## How it showed

An outside trial of verdicts and advice found it. Its page said "Choose dcqcn" from seeds 6 to 10, where the command found that no scheme passes.

## Cause

Each round was a sweep of its own seeds.

## Fix

Each round's sweep has all the seeds so far, and its headline names them.

## Test

`a_clusters_last_verdict_on_automatic_seeds_has_all_of_them`, in `crates/cli/tests/cli/cluster/pages.rs`.

## Cost

The sweeps of earlier looks stay in the list. A cluster's intervals are those of a fixed number of seeds, so its call can be surer than the command's.
