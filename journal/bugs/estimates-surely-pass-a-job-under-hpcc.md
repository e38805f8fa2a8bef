# Estimates surely passed a job under HPCC

## How it showed

A comparison with packets on drawn scenarios found it, as case 400312. A collective beside background traffic takes 431 µs with packets. Both estimates gave about 255 µs, and surely passed 354 µs.

## Cause

Steps of 5 µs hide the short queues for which HPCC cuts its rates.

## Fix

A run of up to 100 GB whose scheme reads telemetry [takes the shortest step](../960-steps-under-telemetry.md), and a solo takes the steps of its run. Both estimates now give about 355 µs.

## Test

`figures::hpcc_cuts_a_job_beside_short_bursts_about_as_deeply_as_with_packets` and `figures::the_solo_of_a_large_run_has_the_steps_of_that_run_and_so_corrects_all_of_their_error` in the tests of `fabric-sampled`.

## Cost

Such a run has up to five times as many steps. A larger run keeps the error.
