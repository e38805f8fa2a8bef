# Slow reconvergence got a sure pass from the estimates

## How it showed

A review of the design found it. With `routing.reconvergence = "1s"`, a load took 28 ms where packets take 581 ms.

## Cause

Routes of the fluid model converged at once.

## Fix

They converge after three quarters of that time, which is the mean of the packet model's switches. Traffic into a dead end waits until then.

## Test

`recovery::traffic_into_a_dead_end_waits_until_the_routes_have_converged` in the tests of `fabric-fluid`.

## Cost

Digests of the affected fluid and sampled runs change.
