# A slow link or a slow NIC made live nodes hang up on each other

Found by an outside trial of the live fabric and its clients.

## How it showed

With a `slow_link` fault or `nic.efficiency` below 1, healthy nodes kept hanging up with "a frame's time is impossible". Lossless packets were dropped, and messages never arrived.

## Cause

The latest time at which a frame may arrive allowed for the largest frame at the cable's own rate.

## Fix

That time comes from `Fabric::slowest_link`, as the model's own deadlines do. It is doubled, since it only bounds a queue. The default `nic.give_up_after` allows for the slowest crossing too.

## Test

`live::hardware::frames_that_a_slow_link_or_a_slow_nic_stretches_arrive_as_in_a_measuring_run`.

## Cost

None.
