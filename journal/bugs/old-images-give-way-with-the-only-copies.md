# Old images gave way to the later list with the only copies of their results

## How it showed

A review of the fixes after c35146c9 suspected it. Images of two removed servers worked as a cluster of their own, and saved a result. They then heard of the later list and exited. The cluster said that there was no such run.

## Cause

A server ended as soon as most others had stored a list that lacked it. Its removal had been proved for other files than it had now.

## Fix

A server that the list lacks first hands over every record and file that the cluster does not have. [Journal 700](../700-leaving-a-cluster-without-a-loss.md) has the other options.

## Test

`old_images_that_have_worked_alone_hand_their_results_over_before_they_give_way`.

## Cost

Every removed server compares its store with the cluster before it exits, and waits while the cluster has no quorum.
