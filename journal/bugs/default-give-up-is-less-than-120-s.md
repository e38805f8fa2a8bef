# With default timers a message could fail after 110 s

## How it showed

An outside check of the live fabric found it. At `--pace 91us`, `nic.give_up_after` was 109.9 s of wall time, where at least 120 s are promised.

## Cause

Each least value was rounded down to two figures.

## Fix

It is rounded up.

## Test

`no_default_timeout_takes_less_wall_time_than_is_promised` in `crates/live/src/tuning.rs`. The bug's script passes.

## Cost

New fabrics' timers are up to a tenth longer. Existing fabrics keep theirs.
