# Estimates surely passed the p99 of 100 reads beside pauses

## How it showed

In an outside trial of the estimates, 100 small reads beside an incast had a p99 of 61.5 µs with packets. Both estimates surely passed a limit of 30 µs.

## Cause

Luck in pauses did not apply to a percentile of 100 or more reads or writes. But two reads decide the p99 of 100, and a port that is paused repeatedly gives each read its own luck.

## Fix

The exception is removed, with the field `lasts` that served it. Stored summaries that have the field still open.

This costs sampled `llama-70b` its sure pass of a read p99 under 11 ms, since its figure is 8.4 ms and its longest pause is 4.3 ms. Pauses of 2 to 4 ms recur while its reads run, so counting only the pauses of those times would not help.

## Test

`each_of_many_reads_has_its_own_luck_in_pauses` replaces `one_pause_does_not_move_a_percentile_of_many_reads`, which demanded the exception.
