# An interactive run had a large run killed without a checkpoint

## How it showed

An outside check of the queue found it at commit 265ee6e6. Four short runs in 40 s each had a sweep's run of 450 MB killed, and it kept none of its work.

## Cause

If memory was short, a worker killed a sweep's run before an interactive one, however much that had done.

## Fix

The newest run is given back, through a checkpoint if it has simulated for 2 s and memory is not exhausted. The worker then knows its size, so it returns [by borrowing memory](large-runs-starve-behind-a-sweep-of-small-ones.md), and is still urgent.

## Test

`a_newcomer_that_does_not_fit_is_given_back_and_then_starts_once_its_lender_is_handed_on` and `a_run_that_has_got_some_way_makes_room_through_a_checkpoint_unless_memory_is_exhausted` in `worker/state/tests.rs`. In the script, the large run's four interrupted attempts are all `released`.

## Cost

The interactive run starts twice, and waits for the other's checkpoint.
