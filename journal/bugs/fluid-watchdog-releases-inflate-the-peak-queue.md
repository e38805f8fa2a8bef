# The fluid model's releases inflated the peak queue

## How it showed

An outside trial of the gaps found it. With a bound of 200 µs, a peak queue surely failed at 17 MB where packets have 1 MB.

## Cause

A release let a NIC send for two whole steps, where a switch lets two frames through.

## Fix

A release lets two frames through, unless pauses could form a cycle. The figure is now 1.2 MB. A release stays a [gap](../530-gaps.md), since the fluid model has no link credits.

## Test

`queues::the_releases_of_the_watchdog_let_in_no_more_than_a_slow_receiver_drains` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
