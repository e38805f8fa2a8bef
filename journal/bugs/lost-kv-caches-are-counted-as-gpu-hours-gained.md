# Lost KV caches were counted as GPU-hours gained

## How it showed

An outside trial of verdicts and advice found it. All failures together cost 2.98 GPU-hours, and the restarts alone 10.7.

## Cause

Decoders ran faster without the lost caches, and that gain was taken off the other runs.

## Fix

A run that loses messages never counts as a gain, and the verdict says that the lost work is left out. The figure is now 15.3.

## Test

`lost_kv_caches_take_nothing_off_the_cost_of_restarts`, in `crates/cli/tests/cli/sick_links.rs`.

## Cost

None.
