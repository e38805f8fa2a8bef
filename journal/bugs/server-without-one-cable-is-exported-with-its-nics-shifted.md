# A server that lacks a cable was exported with its later NICs shifted

Found while trying damaged lists of cables.

## How it showed

A server with cables at `nic0` to `nic7` but for `nic3` was exported with seven NICs in a row, so its import left GPU 7 without a cable in place of GPU 3. One that lacked `nic0` could not be imported: "there is no server-0/nic-1".

## Cause

A scenario's cables number a server's NICs by their GPUs, but the name of a node counts only the NICs that have cables. The export and the example load mixed up the two.

## Fix

The export numbers NICs as cables do, and the graph has each server's `nics`. The example load counts as names do. The two meanings of `nic-4` in such a scenario remain.

## Test

`round_trip::a_server_that_lacks_a_cable_comes_back_with_each_other_cable_at_its_own_gpu` in the tests of `config`.

## Cost

None.
