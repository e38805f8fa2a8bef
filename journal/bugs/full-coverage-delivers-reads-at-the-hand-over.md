# Full coverage delivered reads at the hand-over

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. The slowest read took 0.18 ms with packets and 2.08 ms at full coverage, where its ACK waited behind a checkpoint.

## Cause

A message belongs to the span in which it is acknowledged. That span knew nothing of a delivery before its hand-over, and took the time of the hand-over.

## Fix

A span hands on when its packets delivered each message whose ACK belongs to a later one.

## Test

`full_coverage::a_read_whose_ack_crosses_a_hand_over_keeps_the_time_of_its_delivery` in the tests of `fabric-sampled`.
