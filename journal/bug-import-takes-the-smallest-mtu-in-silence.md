# An import took the smallest MTU of a script in silence

## How it showed

A script that gave an interface an MTU of 2200 and then one of 9000 was imported with a payload of 2 KiB. So was the MTU of any other interface, or of a hint in a message, used for all if it was the smallest. No note named the other values.

## Cause

Every `ip` command counted as a further NIC, and the smallest value was taken without a tally.

## Fix

The last MTU of an interface counts, and one that may never be applied gives way, as for the lists of `mlnx_qos`. Among interfaces the smallest still counts, and a note gives each value with its line.

## Test

`the_last_mtu_of_an_interface_counts_and_interfaces_that_differ_get_a_note`, in `crates/config/tests/config/import.rs`, failed first.

## Cost

None.
