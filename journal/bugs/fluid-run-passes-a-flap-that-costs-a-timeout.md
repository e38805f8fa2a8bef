# A fluid run passed a flap that costs a timeout

## How it showed

An outside trial of the estimates found it. A flap of 1 ms cost packets 4.3 s, and the interval ended at 9.1 ms.

## Cause

The interval took no account of faults.

## Fix

Each time that a link goes down or comes back, the intervals allow for a stall of `routing.reconvergence`, `watchdog.bound` and one timeout. That is a [gap](../530-gaps.md), whatever the windows saw.

## Test

`gaps::a_flap_can_cost_a_timeout_and_no_more_than_one_for_each_change` in the tests of `fabric-sampled`.

## Cost

The figure is as far off as before. Marks on it are unsure.
