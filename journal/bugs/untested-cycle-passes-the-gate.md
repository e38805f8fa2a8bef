# A cycle of pauses that could not be tested passed the gate

## How it showed

It was an admitted limit (K27). The verdict said that a deadlock was not ruled out, but the scheme passed, also with `deadlocks = 0`.

## Cause

The run counted no deadlock, and only the words of the verdict looked at untested cycles.

## Fix

The count of deadlocks then has no upper end, as in an estimate. So the run is unsure in verdicts, sweeps and searches.

## Test

`a_cycle_that_could_not_be_tested_opens_no_gate`. It edits a summary, because no trial has yet made a short run use up the work of its copy.

## Cost

A scheme whose cycle would have drained is unsure too.
