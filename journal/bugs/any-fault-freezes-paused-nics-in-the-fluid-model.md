# Any fault froze the paused NICs of the fluid model

## How it showed

An outside trial of the estimates found it. The link of an idle host failed during an incast, and the read took 11.3 ms where packets take 1.7 ms.

## Cause

A fault put every QP back into its lane without the queues that it was watching. A paused lane visits no other QP, so its bytes never left the switch.

## Fix

A QP that enters a lane brings its watch along.

## Test

`queues::a_fault_elsewhere_does_not_prolong_the_pauses_of_an_incast` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
