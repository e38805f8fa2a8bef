# Dropped Python clients kept their connections, and locked others out of a NIC

## How it showed

A tester of [the fix for the Python client's patience](bug-python-client-ignores-patience-while-connected.md), which caused it, ran `Client(address).send(...)` in a loop in three programs. They took all 128 places of the NIC.

## Cause

A connection referred to its client, so its socket stayed open until Python collected cycles.

## Fix

That reference is now weak.

## Test

`the_python_example_closes_the_connection_of_a_client_that_is_dropped`, in `crates/messaging/tests/sockets/promises.rs`, failed without the fix.

## Cost

None.
