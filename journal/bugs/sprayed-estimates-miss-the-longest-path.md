# Sprayed estimates missed the longest path

## How it showed

An outside trial of the gaps found it. With one of four spines behind 10 km, a read surely passed at 14 µs where packets take 62 µs.

## Cause

The fluid model merges the paths, and only unequal rates counted as a gap.

## Fix

A sprayed message of several packets takes the longest cable of each hop, and the figure is now 62 µs. Delays that differ by over half a step stay a [gap](../530-gaps.md), since feedback still takes one path.

## Test

`queues::a_sprayed_message_waits_for_its_packets_on_the_longest_path` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
