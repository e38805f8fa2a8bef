# `--survive link` failed a load that never leaves its leaf

## How it showed

In an outside trial of verdicts, a read of 20 µs within one leaf was said to take 1.28 ms with a failed link between switches.

## Cause

The wait for a lost last packet was added to every load, if any traffic crossed such a link.

## Fix

A measured run lists the loads whose messages all stay within a leaf, and these get no added wait. The cuts that are run still count for them.

## Test

`only_a_load_that_leaves_its_leaf_waits_for_routes_to_change`.

## Cost

Every load still gets the wait in condensed and estimated runs, with hosts of several links, and if the loads are too many to have figures of their own. So does a job with several kinds of traffic.
