# A worker filled its disk with old inputs and stalled

## How it showed

An outside trial of the queue found it. A worker with 150 MB finished two runs with inputs of 40 MB, and then failed at the third for ever.

## Cause

It removed inputs only when it was idle, or had under 16 MiB free.

## Fix

Before each attempt it removes unused inputs if they take over a tenth of the free room or 1 GiB, or are more than 256.

## Test

`a_worker_does_not_fill_its_disk_with_the_inputs_of_earlier_runs`.

## Cost

A worker that alternates between sweeps with large inputs may fetch them again.
