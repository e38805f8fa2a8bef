# A finished run overran its pause bound on a slow link

## How it showed

An outside trial of the packet engine found it. With default settings, 384 senders and a link slowed to 1.6 Gb/s, ports were paused for 14.2 ms of the 10 ms allowed, and the run was ranked.

## Cause

The safe bound took each link's drain from its cable, so the overrun was not blamed on the load.

## Fix

[The link at its slowest](../550-links-at-their-slowest.md) gives the drain. The run is now refused and names 23 ms, as with a cable of that rate. Under that bound its longest pause is 16.1 ms.

## Test

`slow_links::a_bound_that_a_slow_link_makes_impossible_is_refused_for_one_that_holds` in the command's tests.
