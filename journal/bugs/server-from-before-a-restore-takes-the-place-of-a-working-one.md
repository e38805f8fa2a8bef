# A server from before a restore took the place of a working one with its number

## How it showed

A review of the fixes after c35146c9 suspected it, and an outside trial of the operator's tools showed it. A server that was added after a restore got the number of an earlier one. When that was switched on, the others dropped the working one without a vote.

## Cause

Lists were compared only by their servers' numbers.

## Fix

A list is also a rival if it gives a number to another address, or lacks an authority. An added server knows itself by its address too. The one that loses hands its results over, and exits with 2.

## Test

`a_server_whose_number_was_used_again_after_a_restore_hands_its_results_over_and_ends`, and `lists_that_give_one_number_to_other_hosts_or_keys_are_rivals_until_one_overrules`.

## Cost

None.
