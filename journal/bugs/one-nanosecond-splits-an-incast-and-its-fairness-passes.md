# One nanosecond split an unfair incast into two fair ones

It was found by an outside check of [the fix for staggered senders](fairness-passes-an-unfair-incast-whose-senders-start-a-nanosecond-apart.md).

## How it showed

Eight senders on the receiver's leaf started at 0, and 24 behind one uplink at 1 ns. `fairness_min` was 1.00 and passed. With equal starts it failed.

## Cause

Every instant with eight senders was an incast of its own, and staggered incasts were sought only among the other messages.

## Fix

One search goes through a receiver's starts in order, and instants join a window like any other start. Eight senders that have all just started begin another incast, so that the rounds of a periodic load stay apart.

The first try let small messages join large ones, and each other everywhere. That broke two tests of back-offs, and rightly: a few small messages were blamed for a queue that large ones had filled. So small messages join only small ones, and only for fairness.

## Test

`an_incast_is_as_unfair_if_each_rack_has_its_own_instant`, with large and with small messages, and with seven late senders.

## Cost

One sort takes the place of two. Such loads can have fewer incasts and a lower fairness.
