# Intervals of gaps reached impossible figures

## How it showed

An outside trial of verdicts and advice found it. One gap between shares was over 100 points, and one between bandwidths was 31.4 GB/s on links of 12.5 GB/s.

## Cause

Estimates widened an interval after its limit was applied, and a ratio of bandwidths was multiplied by the leader's without any limit.

## Fix

The limit is applied again. A ratio of rates is applied to the higher of the two, so the gap is less than that.

## Test

`the_interval_of_a_gap_stays_within_what_is_possible`, in `crates/verdict/tests/verdicts.rs`.

## Cost

None.
