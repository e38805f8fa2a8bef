# A sampled run panicked if its seed drew no message

## How it showed

An outside trial of the estimates found it. It divided by zero.

## Cause

The survey learnt the length of a step only when the fluid model first had something to do.

## Fix

It has that length from the start.

## Test

`gaps::a_run_without_any_message_finishes_without_windows` in the tests of `fabric-sampled`.

## Cost

None.
