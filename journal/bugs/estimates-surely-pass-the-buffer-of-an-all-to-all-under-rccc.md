# Estimates surely passed the peak buffer of an all-to-all under RCCC

## How it showed

A comparison with packets on drawn scenarios found it, as case 860050. Packets filled 3.5 to 5.9 MB of a buffer, and the fluid model had no queue at all.

## Cause

With packets, some ranks wait for one more cycle of unasked grants. The others begin the next all-to-all earlier, and get the traffic of every NIC. In the fluid model all ranks ended together.

## Fix

The fluid model has [that cycle](../972-cycles-of-unasked-grants.md).

## Test

`contradictions::the_ranks_of_an_all_to_all_under_rccc_drift_apart_and_then_fill_a_buffer` in the tests of `fabric-sampled`.
