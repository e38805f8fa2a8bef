# A sweep did not count certain misses against their limit

## How it showed

In an outside trial of verdicts, three points missed one limit, and `stop_at_miss` stopped two. The sweep said that the limit "fails at 1 of 3 points".

## Cause

A stopped run has no figures in a sweep, and nothing recorded which requirement it had missed. Its forecast cannot tell, since that may miss a limit which the rest of the run could have met.

## Fix

Measuring a stopped run lists the requirements that it misses even in the best case. A point fails those, and is unsure of the others.

## Test

`a_sweep_counts_certain_misses_against_their_limit_alone`.
