# Runs that another program killed for memory failed for good

## How it showed

The script of an earlier bug, in which runs that fit alone failed together, showed it again: 6 of 12 runs failed. The script stands in for a killer such as earlyoom.

## Cause

The worker had begun to take a kill for a lack of memory only if the kernel had counted it, so that one kill by hand would not lower its limit.

## Fix

A second kill beside other runs within a minute also counts as a lack of memory.

## Test

`kills_that_recur_beside_other_runs_are_taken_for_a_lack_of_memory`.

## Cost

Two kills by hand within a minute lower a busy worker's limit for ten minutes.
