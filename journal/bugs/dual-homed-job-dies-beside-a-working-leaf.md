# A job on hosts with two leaves died when one leaf lost its uplinks

Found by an outside trial of the packet engine.

## How it showed

Sixteen hosts had two leaves each, and ran an all-to-all under NCCL's eight tries. When one leaf lost its uplinks, 14 to 26 messages failed on 6 of 8 seeds.

## Cause

After repeated timeouts a QP drew any port of its host, including the dead one, and then searched for a path only from that port.

## Fix

A QP that has retried repeatedly takes another leaf, and stays there until it has tried that leaf. A search covers all the host's ports in the QP's plane, and a last try covers every port. QPs whose packets
only switches spread now search too, if their host has several ports.

Within one network an answer may arrive on any port, and a grant echoes nothing but its entropy value. So each port gets its own run of 16 values, and the value in the answer names the port.

Our first version also stopped a QP on a host with one link from drawing a new entropy value between timeouts. That changed results which were not wrong, and a test of `advise` showed it.

## Test

The engine's `three_timeouts_find_the_only_leaf_of_a_host_that_still_has_an_uplink` and `a_job_with_eight_tries_survives_on_the_only_leaf_that_still_has_an_uplink`.

## Cost

A search takes 16 empty packets for each port. Digests change in runs in which a QP of a host with several ports timed out twice or made a last try. A QP with NCCL's timers still visits at most eight planes.
