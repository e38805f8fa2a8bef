# Estimates kept what a crashed receiver had lost

## How it showed

A second outside trial of the estimates found it. A message arrived after 0.72 s where packets take 1.26 s.

## Cause

The fluid model treated a crash only as links that are down.

## Fix

After a crash of either host, the oldest message is sent again from its first byte.

## Test

`recovery::a_receiver_that_crashes_loses_the_part_of_a_message_that_it_had` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
