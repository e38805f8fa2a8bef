# A plug-in whose default was `FB_NEVER` wrote a scenario that could not be read

## How it showed

An outside trial of the clients found it. `run` accepted the law, but its own `scenario.toml` was refused as having too large a duration, and so was every run of a sweep.

## Cause

A law's parameters are doubles, but they were written and read as the model's sizes, times and rates. Those are unsigned, and have limits. For the same reason a negative default silently became 0, and an infinite one became 2⁶⁴.

## Fix

`Quantity` writes and reads any whole double with a unit, of either sign, and `inf`. Values that could be written before have the same text.

## Test

`whatever_a_law_declares_is_read_back_swept_and_tuned` in `crates/cli/tests/cli/plugins.rs`, and `every_whole_double_is_read_back` in `crates/model/src/units/quantity.rs`.
