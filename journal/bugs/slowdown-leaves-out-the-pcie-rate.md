# Slowdown left out the PCIe rate

Found by an outside check of the packet engine.

## How it showed

A lone message between GPUs whose PCIe had half of their links' rate had a slowdown of 1.96, so every scheme failed a limit of 1.5.

## Cause

The ideal time knew only the links and `nic.efficiency`.

## Fix

It counts PCIe at both ends as the NIC does: the sender fetches one packet ahead, and the receiver takes each packet in after it has arrived. `explain` uses the same limit for a message's time on an empty fabric.

## Test

The engine's `the_ideal_time_counts_the_pcie_of_both_hosts_and_is_never_beaten`, to the nanosecond.

## Cost

`ideal_ns` and slowdowns change in runs with `servers.pcie_rate`. Stored runs keep the old column.
