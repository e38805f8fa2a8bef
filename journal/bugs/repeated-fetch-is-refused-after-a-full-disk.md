# A fetch that had been cut short could not be repeated

## How it showed

An outside trial of the cluster's queue filled a disk with `runs fetch --sweep`. With room, the same command exited with 2. A later trial saw that `runs fetch ID ID` failed with "Directory not empty", and that one lost result ended the fetch of the rest.

## Cause

A fetch refused any folder that existed, took the ids as given, and stopped at the first error.

## Fix

A folder that is intact and has that very summary is left in place, and its count of copies is updated. Any other is refused. Each run is fetched once, and a run that is lost, is deleted or needs another build is reported after the rest. Runs without a result count towards the layout, so a later fetch uses the same places. `runs delete ID ID` was also said to count two, but it counts one.

## Test

The first three tests of `cluster::repeats`.
