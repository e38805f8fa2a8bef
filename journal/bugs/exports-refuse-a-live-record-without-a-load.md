# Exports refused the record of a live fabric that had only clients

## How it showed

An outside trial of the clients and connectors found it. `hpcc-fct` and `perfetto --nodes` said that there is no load.

## Cause

Each had its own way of loading a run's scenario.

## Fix

They use `Loader::load_as_run`, as the report does.

## Test

`a_fabric_of_clients_alone_keeps_what_nobody_saw_and_exports_its_messages`.
