# A sampled run panicked on reads to a GPU without a NIC

## How it showed

An outside trial of the estimates found it. A count of picoseconds overflowed.

## Cause

A read's best time went by the rate of the receiver's NIC, which is 0 if it has only a link to the storage network.

## Fix

It goes by the receiver's ports that lead to the sender.

## Test

`gaps::a_gpu_without_a_nic_reads_at_the_rate_of_its_link_to_the_storage_network` in the tests of `fabric-sampled`.

## Cost

None.
