# The mere start of a fault disturbed a fluid run

## How it showed

A test of failure rates found it. A `slow_link` that slowed nothing cost 45 GPU-hours.

## Cause

Every fault rebuilt the lanes of every NIC. That changed the order of turns, dated messages back by a step, and moved each flowlet to the path of its hash.

## Fix

Only the QPs whose routes change leave their lanes, and a flowlet keeps its ports while they work. Rounds still end before a fault.

## Test

`recovery::a_fault_on_no_route_leaves_flowlets_and_turns_as_they_were` in the tests of `fabric-fluid`.
