# `doca-rtt` was said to collapse for a slow host that received nothing

Found by an outside check of this round's fixes to the packet engine.

## How it showed

A host without traffic was to be a slow receiver for 1 µs, long after the run had ended. The verdict's first note said that senders fall to their lowest rate.

## Cause

The check took the least rate over all hosts and all faults.

## Fix

Only hosts to which the traffic may send data count, and a fault delays a probe by no more than its own length. If only a fault makes a parameter too low, the note says that senders may collapse during it, because only the run can show whether they send then.

## Test

The scenario's `doca_rtt_is_said_to_collapse_only_at_a_slow_host_that_is_sent_data`. The older `each_parameter_of_doca_rtt_that_is_too_low_is_named` had this bug in it, because its slow host was not the client of its read. It now names that host as the client, and asserts the same.

## Cost

One more pass over the flows when a run of this scheme is built. Faults that follow each other without a gap are judged one by one.
