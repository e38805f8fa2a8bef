# The buffer search on a scaled fabric gave the unscaled size

## How it showed

An outside trial of other fixes found it. With `scale_down = 4` it answered 7.66 MB for switches that had a quarter of that.

## Cause

It gave the value that it had set, which the scenario then divides.

## Fix

The key `scale_down` is gone again, and was in no release. `config export` had scaled rounded thresholds twice for the same reason. See [the bug for which the key was made](report-of-a-scaled-fabric-gives-the-unscaled-hardware.md).

## Test

None is left, since no scenario can have the key. The tests of the schema pin the list of keys.

## Cost

None.
