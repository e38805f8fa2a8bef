# `live up` took a node that was being killed for running

Found by a review of the live fabric.

## How it showed

`live up` right after a kill could leave that node down.

## Cause

A killed process holds its node's lock until it has finished exiting, so `up` did not start it again.

## Fix

`up` first waits for the end of each process that has been sent SIGKILL.

## Test

`a_process_counts_as_killed_from_the_signal_until_it_is_gone` in the crate `live` covers the detection. The race itself has no test.

## Cost

None.
