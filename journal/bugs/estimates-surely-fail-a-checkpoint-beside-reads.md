# Estimates surely failed a checkpoint beside reads

## How it showed

In case 410502 of the campaign on estimates, a job's slowest checkpoint took 120 µs with packets. Both estimates gave over 400 µs, and surely failed 150 µs.

## Cause

A checkpoint is timed from the start of its first rank to the end of its last. In the fluid model, one rank left its collective and began to write 310 µs before the last. With packets, all began within 32 µs. The interval allowed only for errors in the speed of the writes.

## Fix

The interval of a job's checkpoint reaches each way by at least the width of the fluid interval of an iteration. The marks are unsure, and the figures are still over 400 µs.

## Test

`the_ranks_of_a_job_can_begin_their_checkpoint_at_other_times`.
