# An earlier run that froze repeated with another digest

## How it showed

Found by an outside trial of the clients. A run of 578639dc that a pause storm had frozen repeated with the same rows, but another digest.

## Cause

Up to 578639dc, a host recorded its unsent messages before its ports' counters. When the workload was moved out of the NIC they came after them, and the digest hashes records in order.

## Fix

c35146c9 has stored runs with the later order, so both are needed. `records.unsent_before_ports` gives the earlier one, and a scenario that an earlier version resolved implies it. The key does not count when runs are compared.

## Test

The command's `a_frozen_run_with_a_column_in_capitals_repeats_as_each_release_ran_it`, on folders of both releases.
