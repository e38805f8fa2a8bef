# A sampled run bounded the time paused by parts of a collective

## How it showed

A comparison with packets on drawn scenarios found it. With slow receivers, packets were paused for 33% of an iteration, and the sampled interval ended at 19%.

## Cause

Windows that held only parts of the worst operation narrowed the interval of its share.

## Fix

The share keeps the fluid model's upper end, unless a window held the whole operation. It has a lower end only if windows had pauses.

## Test

`contradictions::a_part_of_a_collective_does_not_bound_its_time_paused` in the tests of `fabric-sampled`.

## Cost

If the fluid model pauses a long collective, a sure pass needs a limit that is 30 points above its share.
