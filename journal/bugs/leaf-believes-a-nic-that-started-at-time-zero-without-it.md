# A leaf that never ran at time zero believed a NIC that had

## How it showed

A live fabric's host, its leaf and its backups had lost their disks, and its sender was down. The host restarted twice, and then served from an empty disk without a warning. The test of this case failed in two of four runs on a busy machine.

## Cause

A NIC starts as soon as it meets its leaf. If both have empty disks they meet at time zero, so the NIC takes the fabric for a new one and [vouches for its empty history](../951-proof-for-an-unused-nic.md).
The leaf takes that word back if it learns that the fabric is older, but it watched for that only if its own device had started at time zero. A leaf starts only once all its links are up. If the NIC died before that, the leaf started at the true time and kept the word.

We first guessed that the first process had written to its backups. Those copies were the successor's.

## Fix

A switch watches for an older fabric from the first link that comes up at time zero, whether or not its device has started.

## Test

`a_leaf_that_never_ran_at_time_zero_does_not_believe_a_nic_that_did` forces that order, and fails without the fix. The earlier test has the same steps as before.
