# A slow link at another time let a pause storm outlast the bound

## How it showed

An outside trial of the fixes for slow links found it. A slow microsecond long after the run's end lengthened a pause from 55.5 to 175 µs, under a bound of 150 µs. No release has this bug.

## Cause

The first fix for slow links gave each port one set of deadlines for the whole run.

## Fix

`Port::deadline` takes the slowest rate during the wait itself, for all three of a port's waits.

## Test

`slow_links::a_slow_link_at_another_time_does_not_delay_the_watchdog` in the command's tests.
