# `client.py recv` freed messages that it could not print

## How it showed

An outside check of the clients found it. Started with its standard output closed, the client acknowledged a message, printed nothing and exited with 0.

## Cause

Python then sets `sys.stdout` to `None`, and `print` does nothing.

## Fix

The client exits with 2 before it connects, as the command does.

## Test

`the_python_client_frees_no_message_if_it_has_no_standard_output` in `crates/cli/tests/cli/live/clients.rs`.

## Cost

None.
