# A NIC that restarted before its first message waited for a dead host

## How it showed

Host 1 was dead. Host 2 had never had a message, and restarted while its leaf kept running. It served nobody until host 1 returned, or an operator ran `live gone`.

## Cause

A leaf's LSN of 0 was no proof, because a leaf with an empty disk has that too. A NIC without proof must hear every host.

## Fix

A NIC that knows its host's whole history tells its leaves so, and they keep that in memory. The next process then has proof at an LSN of 0. [Journal 951](../951-proof-for-an-unused-nic.md) says why that is safe.

## Test

`live::unused`, and `an_lsn_of_zero_is_proof_only_at_a_leaf_that_was_told_so_and_only_if_no_disk_has_more`.
