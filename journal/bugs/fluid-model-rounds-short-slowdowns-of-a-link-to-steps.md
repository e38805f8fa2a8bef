# The fluid model rounded short slowdowns of a link to steps

## How it showed

An outside trial of the gaps found it. A link was slow for 4.8 µs of every 5 µs. A read surely passed at 0.8 ms where packets take 7.6 ms.

## Cause

A link's rate is read once in a step.

## Fix

A `slow_link` of under four steps is a [gap](../530-gaps.md).

## Test

`gaps::what_is_shorter_than_a_step_leaves_times_and_queues_open` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
