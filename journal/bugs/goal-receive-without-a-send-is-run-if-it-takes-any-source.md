# A GOAL receive without a send was run if it took any source

## How it showed

An outside trial of the imports found it. A rank with two receives and one send was accepted, and every run stalled.

## Cause

The check counted a send once for each pattern that it fits.

## Fix

The check finds a maximum matching. The maximum flow of the crate `petgraph` was tried first, and took 74 s for 150,000 wildcard receives.
 Counting by nested patterns would have missed a receive from any source that competes with one for any tag.

## Test

`receives_are_refused_only_if_no_order_of_matching_serves_them_all`.
The engine's test `a_receive_whose_message_a_wildcard_took_leaves_the_run_incomplete` had such a schedule. It now has a third rank, whose send comes too late for the wildcard.
