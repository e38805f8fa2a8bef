# A ring starved an all-to-all on the QPs that they share

## How it showed

On `hall-16k` under DCQCN, packets gave the job `experts` an iteration of 1.56 s. The sampled engine gave 1.70 s, in an interval of 1.63 to 1.77 s.
On two hosts, an all-to-all beside a ring took 3.75 ms with packets and 43.5 ms in the fluid model, where it ended only with the ring.

## Cause

A ring's unit waited only for the window that an all-to-all's unit had posted on their QP. The ring's earlier units were counted as part of that window, so a ring that kept the QP busy always went first.
A ring also posts more bytes at once than NCCL's window would let it. No window of packets showed either.

## Fix

The ring's units take none of that window, and the all-to-all gets a turn for each of NCCL's windows in them. It is still too slow, so a new gap takes the better end from its times and those of its job.
[Journal 1595](../1595-all-to-alls-behind-rings.md) has the figures.

## Test

`contradictions::a_ring_does_not_starve_an_all_to_all_on_the_qps_that_they_share` in the tests of `fabric-sampled`.

## Cost

An estimate no longer surely fails such a job. It can still surely pass it.
