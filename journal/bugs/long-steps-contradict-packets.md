# A very large sampled run could give a wrong pass or fail

## How it showed

`validate fluid` found it. With such a run's steps and windows, packets contradicted 2 of 253 marks.

## Cause

[Order and timing in queues](../531-order-and-timing-in-queues.md) has the causes.

## Fix

That entry has the changes to the fluid model.

## Test

The tests of queues in the crate `fluid`. The script that showed the bug passes.
