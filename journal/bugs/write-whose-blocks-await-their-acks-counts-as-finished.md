# A write whose blocks all awaited their ACKs counted as finished

It was found by an outside check of the work on speed, and is older than that work.

## How it showed

A write of 256 MiB in blocks of 8 KiB takes 62.8 ms. A sampled run gave 2.51 ms as exact, and surely passed a limit of 10 ms. That was the length of its first window.

## Cause

The first window is exact, and an operation counted as finished in it if none of its posted messages was undelivered. A write that waits for its `depth` has no such message while its ACKs are on their way.

## Fix

The window must also have delivered all the payload that the operation has in the fluid pass.

## Test

`a_write_whose_blocks_all_await_their_acks_is_not_finished`.

## Cost

Each read and write takes 8 bytes more during the pass.
