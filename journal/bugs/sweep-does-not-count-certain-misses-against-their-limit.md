# A sweep did not count certain misses against their limit

## How it showed

An outside trial of the fixes found it. A limit that failed at three points was said to fail at one. It came with a fix, and was never released.

## Cause

A run that `stop_at_miss` had stopped was left out, like one that `until` had.

## Fix

It fails each limit that even its best possible figures miss.

## Test

`until_and_require::a_sweep_counts_certain_misses_against_their_limit_alone`.
