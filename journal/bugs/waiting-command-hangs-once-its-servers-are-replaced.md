# A waiting command hung once its servers had been replaced

## How it showed

An outside trial of the operator's tools found it. Three servers were added and the first three removed while `run --cluster` waited. It went on calling the removed ones for ever.

## Cause

Only workers asked for the list of servers.

## Fix

A command asks for the list every second, and moves to it once a server that it uses has been removed. Until then it keeps to its file, which may name a tunnel.

## Test

`a_command_that_waits_moves_on_when_the_last_server_of_its_file_is_removed` in `crates/cli/tests/cli/cluster/resizing/mod.rs`.
