# The fluid model slows short all-to-alls beside a job under HPCC

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. Packets have 34 to 46.5 GB/s. The fluid engine had 18.2, and at most 21.6.

## Cause

It is not known. The error is systematic: over six latencies of switches the model has 18.9 to 20.2 GB/s, and packets 31.1 to 36.8. A trace of the slowest QP shows it cut from 71 to 25 Gb/s in the first 60 µs of a collective, by queues of up to 8 µs. It then needs six rounds for each increase, while its link is half idle. We did not get the same trace from packets.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md), and the interval reaches the fastest collective, so it ends near 41 GB/s. **The figure is not mended,** and the interval still misses the packet run that has 46.5.

## Test

`far_off::short_all_to_alls_beside_a_job_under_hpcc` in the tests of `fabric-sampled`. It is an expected failure.
