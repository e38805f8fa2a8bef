# A fluid interval missed the packets on a lossy fabric

## How it showed

An outside trial of the estimates found it. Under go-back-N, a tail surely failed at 644 to 2,576 ms where packets take 336 to 537 ms.

## Cause

The interval was the same whether or not queues overflowed.

## Fix

A queue that can reach its limit is a [gap](../530-gaps.md).

## Test

`gaps::go_back_n_at_a_full_lossy_queue_leaves_times_open` in the tests of `fabric-sampled`.

## Cost

Marks on times are unsure in a lossy fabric that can drop data.
