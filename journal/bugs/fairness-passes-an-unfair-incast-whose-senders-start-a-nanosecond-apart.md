# `fairness_min` passed an incast whose senders start a nanosecond apart

It was found by an outside check of the packet engine's metrics.

## How it showed

It was 1.000 for 0.655.

## Cause

The metric and the verdict's list of incasts had a search each, and the metric's knew only equal starts.

## Fix

There is one search, in `measure`.

## Test

`an_incast_is_as_unfair_if_its_senders_start_a_nanosecond_apart`.

## Cost

Large messages of flow files and writes are sorted once for each search. Such loads may gain a fairness, which counts in the ranking.
