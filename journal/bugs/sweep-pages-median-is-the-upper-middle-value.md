# A sweep page's median was the upper middle value

## How it showed

An outside trial of verdicts and advice found it. With two points for a value, the line went through the greater.

## Cause

The script took one middle element.

## Fix

It takes the mean of both.

## Test

`the_median_of_two_points_is_halfway_between_them`, in `crates/report/tests/report/sweep_page.rs`.

## Cost

None.
