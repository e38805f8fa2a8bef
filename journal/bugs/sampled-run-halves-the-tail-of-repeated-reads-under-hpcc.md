# A sampled run was sure of half the tail of repeated reads under HPCC

## How it showed

An outside trial of the estimates found it. The interval ended at 67 µs, and packets take 104 µs.

## Cause

With packets, each read leaves its senders with lower and less equal rates. The fluid model's senders never back off here, and a window inherits their rates. One such window counted as a test of the tail.

## Fix

Under a scheme that goes by its ACKs, a receiver's series of operations keeps the fluid interval unless it has a solo. The figure is still 54 µs.

## Test

`intervals::a_window_that_inherits_the_rates_of_earlier_reads_does_not_test_their_tail` in the tests of `fabric-sampled`.
