# A leaf with the disk of an earlier fabric stopped a healthy NIC

## How it showed

A leaf returned with the folder that it had in an earlier fabric of the same scenario. Its running NIC stopped, and said that every copy of its journal was lost.

## Cause

The leaf's file `marks` did not say which fabric it was from.

## Fix

Every node writes the fabric's id at the start of `marks`, and refuses a folder that has another, before it touches any other file. Setting only `marks` aside would have left that fabric's clock, rows and copies of journals in use.
Fabrics that are started on several machines with the same scenario and options have the same id, and still cannot be told apart.

## Test

`a_switch_refuses_the_folder_of_an_earlier_fabric_and_its_nic_runs_on` in `crates/cli/tests/cli/live/confirming.rs` fails with the build from before the fix.

## Cost

The format of `marks` has changed, and a node syncs that file once more when it starts.
