# A slow link was invisible under adaptive routing

## How it showed

An outside trial of the estimates found it. An all-to-all took 1.4 ms where packets take 10.5 ms.

## Cause

The rates of all the ports between two groups of switches were added up. But a leaf cannot see that a spine's link down to the receiver is slow.

## Fix

Each switch of a group gets its usual share, so the one with the least capacity sets the pace. Unequal rates are also a [gap](../530-gaps.md), since schemes such as REPS partly avoid the slow link.

## Test

`agreement::a_spine_that_is_short_of_capacity_still_gets_its_share_of_sprayed_packets` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change. Marks on times are unsure in such a fabric.
