# A sampled run ignored the queues that only its windows had

## How it showed

A comparison with packets on drawn scenarios found it. An all-to-all under HPCC had a least bus bandwidth of 25 GB/s, and a sampled interval of 32 to 49.

## Cause

Packets had queues of 0.9 MB, which left the senders slower for the later iterations. The fluid model had none.

## Fix

A queue of a round trip that only windows have is a gap. Under the fluid engine, the least bandwidth counts as a tail, as the slowest iteration does.

## Test

`contradictions::hpcc_keeps_the_rates_of_queues_that_only_windows_have_had` in the tests of `fabric-sampled`.
