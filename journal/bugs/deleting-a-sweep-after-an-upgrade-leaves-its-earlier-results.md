# Deleting a sweep after an upgrade left the results that it had before

## How it showed

A sweep was partly done when the servers were upgraded to another build. `runs delete --sweep` exited with 0, and every result from before the upgrade was still listed.

## Cause

The servers submit such a sweep again with the new build's keys, and its record then named only the new parts.

## Fix

A sweep's record also names the parts that it had before. `runs delete --sweep` deletes their runs too, and the sweep stays listed while any is left.

## Test

`deleting_a_sweep_after_an_upgrade_takes_the_results_that_it_had_before`.

## Cost

One more call in a deletion. A sweep that an earlier release has already submitted again has lost the names of its first parts, so their results must be deleted by id.
