# A sweep varied a key that another replaces

It was found by an outside check of searches.

## How it showed

Every point had one digest, and the points were too close to call.

## Cause

Only the tables of tiers were looked at.

## Fix

A varied key of switches must be in force on some switch, by the chain of tables that each has. `xoff` replaces `alpha` within a table, and NCCL's number of QPs replaces `nic.qps` if all traffic is NCCL's.

## Test

`a_varied_key_that_is_in_force_nowhere_refuses_the_sweep`.

## Cost

None.
