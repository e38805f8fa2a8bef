# Full coverage left its first span until last

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A run that was 96% done showed 0 ms and no pauses, and a resumed one did the whole fluid pass again.

## Cause

The costliest span that waited went first, and spans are joined only in order.

## Fix

Spans begin in order of time. Windows still begin with the largest.

## Test

`sampler::tests::spans_begin_in_order_of_time_and_windows_with_the_largest` in `fabric-sampled`.
