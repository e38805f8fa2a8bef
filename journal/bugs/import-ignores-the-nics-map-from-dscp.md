# The import ignored the NICs' map from DSCP

## How it showed

An outside trial of the import and the export found it. With `mlnx_qos --dscp2prio set,26,5`, RoCE was put on the lossy priority 3.

## Cause

The option was only compared with the usual map.

## Fix

The NICs' entries are applied if no switch has a map. Otherwise a note lists those that differ from the switches'.

## Test

`the_nics_map_from_dscp_counts_unless_the_switches_have_one`.
