# One kind of failure cost more GPU-hours than the year has

It was found by an outside check of searches.

## How it showed

A kind had over twice the total.

## Cause

Only the sum was capped.

## Fix

Each kind is capped too.

## Test

`no_kind_of_failure_costs_more_than_the_year_has`.

## Cost

None.
