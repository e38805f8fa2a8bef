# The Python client repeated too large a payload for ever

## How it showed

A tester of the live fabric's clients found it. `Client.send` of 9 MiB neither returned nor raised.

## Cause

The NIC said `error` and hung up while the client was still writing. The client took the failed write for a lost connection, and never read the `error`. A bad key before a large payload would do the same.

## Fix

After a failed write the client reads what the NIC said last, and raises `Refused` if that is an `error`.

## Test

`the_python_example_hears_an_error_that_comes_while_it_is_writing`, in `crates/messaging/tests/sockets/promises.rs`.

## Cost

None.
