# A leaf without ECN was not named beside another named switch

It was found by an outside check of verdicts.

## How it showed

The cause was congestion control, because the rerun also took away another leaf's deep buffer.

## Cause

All tables of `[switch.named]` were one suspect.

## Fix

The three tables whose switches lack ECN, or paused and queued most, are tried singly, and the rest together. A table without which the figure is worse stays in place in later reruns.

## Test

`a_leaf_without_ecn_is_named_beside_a_leaf_whose_own_buffer_helps`.

## Cost

Up to three more reruns. A table that has both a helpful and a harmful key can still hide.
