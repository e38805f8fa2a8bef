# `recv` freed messages although its standard output was closed

## How it showed

An outside trial of the clients and connectors found it. With `>&-` it printed nothing, acknowledged the message and exited with 0.

## Cause

Rust's runtime opens `/dev/null` in the place of a closed stream.

## Fix

The program looks at the descriptor before the runtime starts, and `recv` refuses to work without it or `--out`.

## Test

`a_fabric_of_clients_alone_keeps_what_nobody_saw_and_exports_its_messages`.
