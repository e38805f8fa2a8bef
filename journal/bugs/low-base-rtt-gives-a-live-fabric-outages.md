# A low `nic.base_rtt` gave a healthy live fabric outages

Found by following a lead from an outside trial of the live fabric.

## How it showed

With `nic.base_rtt = "100ns"`, the record of a fabric of 12 hosts had 24 to 26 outages in each of three starts. Without the setting it had none.

## Cause

Nodes tell a new fabric from a running one by comparing clocks with the longest round trip. They took that from the setting, so the ordinary skew between clocks looked like a restart.

## Fix

The live fabric's round trip is at least what the cables take.

## Test

`a_low_base_rtt_does_not_shorten_the_round_trip_by_which_nodes_compare_clocks` in the crate `live`.

## Cost

With such a setting, the default timeouts can be longer.
