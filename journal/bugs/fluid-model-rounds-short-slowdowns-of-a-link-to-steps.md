# The fluid model rounded short slowdowns of a link to steps

## How it showed

An outside trial of the gaps found it. A link was slow for 4.8 µs of every 5 µs. A read surely passed at 0.8 ms where packets take 7.6 ms.

## Cause

A link's rate is read once in a step.

## Fix

A link has its mean rate over each step, and the figure is now 7.6 ms. A `slow_link` of under four steps stays a [gap](../530-gaps.md), since a short message can fall between two.

## Test

`recovery::a_link_that_is_slow_for_a_part_of_each_step_has_its_mean_rate` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
