# An imbalance that no routing can give was accepted

A review against other systems' sources gave the lead.

## How it showed

`routing.imbalance = 7` ran for Mixtral on 8 ranks. A rank has one expert there and a token has two, so no rank can get more than 4 times the mean.

## Cause

The only limit was the size of the expert group.

## Fix

Jobs and inference refuse such a value, and name the largest. The scenario of a stored run still loads.

## Test

`an_imbalance_that_no_routing_can_give_is_refused_unless_a_run_was_stored_with_it`.

## Cost

A scenario with such a value must lower it.
