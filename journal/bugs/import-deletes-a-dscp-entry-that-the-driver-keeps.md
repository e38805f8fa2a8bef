# The import deleted an entry of the map from DSCP that the driver keeps

## How it showed

An outside trial of the fixes to the import and the export found it. A script clears a possible old entry with `mlnx_qos --dscp2prio del,26,5`, while DSCP 26 has its usual priority 3. The import puts RoCE on the lossy priority 0, and says that PFC does not protect it.

## Cause

Commit 62f9a0b8. `in_force` in crates/config/src/import/nic.rs compares a `del` with an earlier command, but not with the usual map.

## Fix

A `del` with no earlier command counts only if it names the entry of the usual map.

## Test

`the_nics_map_from_dscp_counts_unless_the_switches_have_one`.
