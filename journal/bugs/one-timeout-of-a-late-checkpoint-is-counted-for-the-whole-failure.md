# One timeout of a checkpoint was counted for the whole failure

It was found by an outside check of searches.

## How it showed

The same failure cost 74.6 GPU-hours with 4 iterations, and 0.017 with 64.

## Cause

The share lost in the later half of the iterations was extrapolated, and only the iteration after the failure was examined for a timeout.

## Fix

The extrapolated iterations follow the last one that waited for a timeout, unless each of several did. An iteration counts as having waited only if a packet was dropped in it or the one before. Without that test, a short timeout made every slowed iteration look like a wait. A run with too few iterations gives no figure.

## Test

`a_timeout_in_a_late_checkpoint_is_not_taken_to_go_on_for_the_whole_failure`.

## Cost

The drops are read once more. Timeouts that really recur in checkpoints alone give no figure.
