# A sweep said that a limit fails in runs that were stopped long before it

## How it showed

An outside trial of the fixes to verdicts found it. With `--until 100us`, a limit of 1 s was said to fail at every point.

## Cause

A stopped run counts all that was left as lost, and a sweep held those figures to the requirements.

## Fix

A point is judged only by the runs that came to their own end, as a scheme is in a verdict. If it lacks one, each limit that the others meet is unsure. A run that `until` stopped has no mark.

## Test

`a_sweep_says_that_a_limit_fails_only_where_a_whole_run_missed_it`.

## Cost

A limit that a stopped run had already passed is not said to fail either.
