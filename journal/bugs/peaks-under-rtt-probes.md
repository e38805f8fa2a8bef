# An estimate surely passed a peak queue under `doca-rtt`

## How it showed

The widths were never measured under this scheme, so we ran the campaign of small scenarios with it alone. In 277 scenarios, one mark of each engine was contradicted. In seed 5100194 packets had a queue of 2.7 to 3.4 MB, and the intervals ended at 2.2 MB.

## Cause

A peak allowed for the bytes that reach a switch in one step. But a QP of this scheme has no window, and keeps its rate until a probe is answered, which waits in the very queue that it fills. Luck decides how deep that gets: on three other seeds packets had 0.7 to 0.9 MB.

## Fix

Under `doca-rtt`, and under a plug-in with `on_rtt`, a peak also allows for what can reach a switch while its deepest queue drains.

In 274 new scenarios no mark was contradicted. Of 4,697 intervals of each engine, 2 fluid ones and 1 sampled one missed, all on times or bandwidths and by under 9%. So the widths were left as they are.

## Test

`gaps::a_queue_can_grow_for_as_long_as_an_rtt_probe_waits_in_it` in the tests of `fabric-sampled`.

## Cost

Peaks under these schemes are seldom decided once there is a queue. In the campaign, unsure sampled marks went from 53% to 56%, on other seeds.
