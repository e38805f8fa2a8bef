# `run --require` exited with 0 after a plug-in had trapped

## How it showed

An outside trial of the verdict gave the lead. With a plug-in that traps and DCQCN beside it, the gate exited with 0. With the plug-in alone it exited with 1. The manual promises 3 for both.

## Cause

The gate took every run that cannot be resumed for one that has a result. A comparison of designs did not ask whether each design was complete.

## Fix

A command is incomplete if a plug-in or the model failed in one of its own runs, in any design.

## Test

`a_law_that_fails_makes_the_gate_incomplete_whatever_the_other_schemes_do`.

## Cost

A gate that lists a broken plug-in no longer passes on its other schemes. `--scheme` leaves the plug-in out.
