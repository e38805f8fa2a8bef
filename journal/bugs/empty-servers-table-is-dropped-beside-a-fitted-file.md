# An empty `[servers]` was dropped beside a fitted file

## How it showed

An outside trial of the fixes to the import and the export found it. A scenario has `[servers]` with no keys, which gives servers of 8 H100s. An all-reduce inside one server sends nothing over the network. Once the scenario includes a file with `servers.scale_up_rate`, it has no servers at all, and the same all-reduce makes 8,992 link transmissions. The run exits with 0.

## Cause

Commit 5f72d93e. `Servers::read` in crates/scenario/src/topology/servers.rs counts the keys of the merged table. It does not ask whether the scenario itself has that table.

## Fix

The merged table has the place of the scenario's own table if there is one, and only a table from an included file is dropped.

## Test

`a_fitted_scale_up_rate_makes_no_servers_of_plain_hosts`.
