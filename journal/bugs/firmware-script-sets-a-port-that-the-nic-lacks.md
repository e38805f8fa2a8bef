# The firmware's script set a port that the NIC lacks

## How it showed

A review against other systems' sources left it as a lead. With more NICs than GPUs, one `mlxconfig` command set `_P1` and `_P2`. A NIC with one port probably refuses all of it. No real NIC was at hand.

## Cause

The model does not tell a GPU's two NICs from two ports of one.

## Fix

The script sets each further port only if the NIC's own query lists it.

## Test

`export::the_firmware_script_sets_the_ports_that_a_nic_has`, which runs the script against a stand-in.
