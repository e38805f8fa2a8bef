# A server with ports from `nic1` lost its GPUs if it lacked a cable

## How it showed

An outside check of the fixes found it. It was imported as one host with seven ports. 265ee6e6 kept it a server, with a GPU too many.

## Cause

Without a `nic0`, only hosts with exactly the usual count of cables were taken for servers.

## Fix

A host whose ports are among those of the usual server, and are named for NICs, is a server that lacks the others. One head node with a `nic0` still sets the count for all, which is left to check.

## Test

`a_server_whose_ports_count_from_one_stays_a_server_without_a_cable`.
