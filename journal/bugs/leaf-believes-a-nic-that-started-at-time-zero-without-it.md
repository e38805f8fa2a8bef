# A leaf that never ran at time zero believed a NIC that had

## How it showed

A live fabric's host, its leaf and its backups had lost their disks, and its sender was down. The host restarted twice, and then served from an empty disk without a warning. The test of this case failed in two of four runs on a busy machine.

## Cause

A NIC starts as soon as it meets its leaf. If both have empty disks they meet at time zero, so the NIC takes the fabric for a new one and [vouches for its empty history](../951-proof-for-an-unused-nic.md).
The leaf takes that word back if it learns that the fabric is older, but it watched for that only if its own device had started at time zero. A leaf starts only once all its links are up. If the NIC died before that, the leaf started at the true time and kept the word.

We first guessed that the first process had written to its backups. Those copies were the successor's.

## Fix

Our first fix had a switch watch from the first link that came up at time zero. An outside check broke that by restarting the leaf once, so that its links came up just after zero.

The rule now concerns the word, and not the leaf's start. A leaf withdraws the word of any host whose clock the fabric's time has outrun. A NIC that lives to learn the true time judges itself by it, and gives its word again.
That costs an unused NIC its proof if it is dead while its leaf catches up with the fabric. It then waits for every host, and loses nothing.

## Test

`a_leaf_that_never_ran_at_time_zero_does_not_believe_a_nic_that_did` and `a_leaf_that_has_restarted_just_after_time_zero_does_not_believe_its_nic_either` force the two orders. The earlier test has the same steps as before.
