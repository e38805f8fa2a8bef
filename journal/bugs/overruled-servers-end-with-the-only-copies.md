# Servers whose list was overruled ended with the only copies of their results

## How it showed

A review of the fixes after c35146c9 suspected it. Restored servers overruled the list of two added ones, which had just restarted. Those exited with 3, and the cluster denied their result.

## Cause

Their records were merged only if an operator started them again, and never if they had been removed meanwhile.

## Fix

They [hand their results over](old-images-give-way-with-the-only-copies.md) before they exit.

## Test

`servers_whose_list_is_overruled_hand_their_results_over_before_they_end`. `a_list_from_before_a_restore_removes_no_server_that_is_working` expected the loss of a removed server's result, and now requires that result.

## Cost

None beyond that of the handover.
