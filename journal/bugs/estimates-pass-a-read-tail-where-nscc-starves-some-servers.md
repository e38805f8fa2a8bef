# Estimates passed a read tail where NSCC starves some servers

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. With an overloaded client, packets have a read p99 of 54 to 64 ms. Both estimates had 35.8 ms, and at most 49.

## Cause

With packets, one of the client's eight QPs keeps half the rate of the others. The fluid model gives all QPs of a queue the same delay, so they share evenly. The figure had the narrow width of halls, whose reads have no backlog.

## Fix

The narrow widths [are gone](../1731-no-narrow-widths.md), and the scenarios on which the widths are measured now have overloaded clients. **The figure is not mended.** Which QP loses depends on the phases of single packets, which the model does not have.

## Test

`far_off::tail_of_a_busy_client_under_nscc` in the tests of `fabric-sampled`. The intervals must hold the figure of packets, and the figure is an expected failure.
