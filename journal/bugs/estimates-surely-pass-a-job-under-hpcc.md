# Estimates surely passed a job under HPCC

## How it showed

A comparison with packets on drawn scenarios found it, as case 400312. A collective beside background traffic takes 431 µs with packets. Both estimates gave about 255 µs, and surely passed 354 µs.

## Cause

HPCC got one ACK for a whole step, so it missed short queues and had too few rounds. Telemetry also scaled every queue down, and in large runs hid a part of it.

## Fix

A scheme gets [several ACKs within a step](../965-acks-within-a-step.md), [turns hide nothing](../966-turns-under-telemetry.md), and a solo takes the steps of its run. Both estimates now give 389 µs, and their intervals hold the packets' figure.

## Test

`figures::hpcc_cuts_a_job_beside_short_bursts_about_as_deeply_as_with_packets`, `figures::hpcc_cuts_such_a_job_in_a_large_run_too` and `far_off::job_beside_short_bursts_under_hpcc` in the tests of `fabric-sampled`.

## Cost

The fluid pass of a hall under HPCC takes nearly twice as long.
