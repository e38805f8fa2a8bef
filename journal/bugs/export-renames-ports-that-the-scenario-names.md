# The export replaced names that a scenario gives to ports

Found by an outside check of the imports and exports.

## How it showed

`ens1f0np0` became `eth0`. One cable without a name made a switch lose all of its names, so the script configured the wrong ports.

## Cause

A host's ports always got made-up names, and a switch kept its names only if every port had one.

## Fix

Each port keeps its own name, and only the others are guessed, among the names that are free. See [Journal 1871](../1871-names-of-ports-in-an-export.md).

## Test

`round_trip::named_ports_keep_their_names_beside_one_that_has_none` in the tests of `config`. Also `config_names::export_followed_by_import_keeps_every_name_the_chips_the_gpu_and_the_digest` in the tests of the command.

## Cost

`cables.csv` has four more columns at its end.
