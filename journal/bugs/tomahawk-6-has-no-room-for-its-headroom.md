# A full Tomahawk 6 had no room for the headroom of two priorities

## How it showed

Found by an outside trial of the packet engine. The manual said that every preset has room for two lossless priorities on all its ports with 100 m of cable. That scenario was refused for `tomahawk-6`, which would need 431 MB and has 265 MB.

## Cause

The smallest frame takes 82 B on the wire and a cell of 420 B in the buffer. Two priorities of a port can be paused one after the other, so each can fill its whole headroom.

## Fix

A first try only named the exception in the manual. A smaller plain pool was rejected then, because small frames can exhaust it.

One headroom is enough for a port if its priorities pause together. The preset now has `switch.shared_headroom = "by-port"`, which does that only where separate headrooms do not fit, and only once a port holds more than an allowance. No run that was accepted before changes.

With 1,024 ports of 100 Gb/s even that needed 266 MB. So the pool leaves out the part of each headroom that cannot fill, because the last frame before a pause is a single one.

The allowances take half of the memory that one headroom for each port leaves. Giving them all of it would leave no shared pool, and giving them none would join every pause. The half was not tuned. At 800 Gb/s and 100 m it is about 200 kB a port, which is less than full frames can bring, so one priority can pause the other there. The verdict's assumptions say so. We have no source for how the real chip is configured.

## Test

The engine's `every_chip_runs_with_all_its_ports_two_lossless_priorities_and_long_cables` and `priorities_that_share_a_ports_headroom_lose_nothing_where_a_plain_pool_of_that_size_does`.
