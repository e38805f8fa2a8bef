# A chain of small messages took a step for each hop in the fluid model

## How it showed

A second outside trial of the estimates found it. A textbook ring on short cables took 248 µs where packets take 150 µs.

## Cause

A step could last a round trip, but the next message of a chain can start after half of one.

## Fix

If messages wait for each other without NCCL's latencies, a step lasts at most one way. Links that are faster than the shortest step are a [gap](../530-gaps.md).

## Test

`agreement::a_chain_of_small_messages_takes_the_sum_of_their_times_one_way` in the tests of `fabric-fluid`.

## Cost

Such runs take up to twice as many steps.
