# The Python client delivered part of an array

Found by an outside trial of the live fabric and its clients.

## How it showed

A `memoryview` of four doubles was `delivered`, but 4 of its 32 bytes arrived. The NIC read the rest as the next request.

## Cause

`send` announced `len(payload)`, which counts items. A key with a space or a line break could put the connection out of step in the same way.

## Fix

`send` copies the buffer's bytes first, and announces their number. Every word of a request is checked before anything is sent. Like the Rust client, it now also notices a connection to itself.

## Test

`live::clients::the_python_client_sends_all_the_bytes_of_any_buffer_and_nothing_of_a_bad_request`.

## Cost

One more copy of each payload.
