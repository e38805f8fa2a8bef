# `calibrate` took the CPU's time for the collective's

## How it showed

An outside trial with other people's logs found it. A log made with `-C 1` gave a scale-up rate of 100 Tb/s.

## Cause

The column before `algbw` was the time, whatever its heading.

## Fix

Under `cputime`, the time is the size over `algbw`. Sizes at which that has too few digits are left out, with a note.

## Test

`under_cputime_the_time_comes_from_the_bandwidth`.
