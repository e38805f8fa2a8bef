# The figures so far counted a checkpoint twice

It was found by an outside check of verdicts.

## How it showed

A checkpoint's acknowledged bytes reached 175% of those expected.

## Cause

A block that a GPU hands to the one that has its NIC is a message with the same tag.

## Fix

The leg to the relay does not count.

## Test

`a_checkpoint_counts_once_if_gpus_hand_it_to_the_one_that_has_their_nic`.

## Cost

A lookup in a set, which is empty unless GPUs share NICs.
