# Two cases under HPCC

Both showed while [all small runs under telemetry had steps of 1 µs](960-steps-under-telemetry.md). Those with reads, writes or flows still have.

## A part of a read

In case 971260, the worst read was paused for 13% of its time with packets, and for 11% in the fluid model. The sampled engine was sure of 29%. Commit 8e71031c gives 29% too, with an interval that only just reached the limit.

That window ended long before the read. A read without an end is measured up to the pause that gives it the largest share, and that share was taken for the whole read's.
It is now scaled by the part's length over that of the fluid model's worst operation, or of its median if that model has no pause. The share of the part only raises the interval's upper end. The figure is 11%.

## Queues of a round trip

In case 971275, packets fill 331 to 407 kB of a buffer, and the fluid model has no queue. Under `pfc-only`, `dcqcn` and `swift`, packets fill only 69 kB.

The queues form while two reduce-scatters overlap, so that each NIC has two peers. The deepest is 77 kB, which is little more than a round trip's bytes. Probably HPCC's rates drift apart, and a receiver gets more than
its link carries until the feedback arrives. All senders are alike in the fluid model.

The interval allowed for a step's bytes, which had covered this only while a step was about a round trip. Under schemes that read telemetry it now allows for a round trip's bytes.
That makes the marks unsure, and **the figures are still wrong**: 0 in the fluid model, and 43 to 86 kB in sampled runs, whose windows have no sign of where to go. The case is a known issue.
