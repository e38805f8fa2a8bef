# The Python client ignored its `patience` once it was connected

## How it showed

A reviewer of the fixes to the live fabric's clients found it. With `patience=2`, a connected client's `send` to a stopped NIC had neither returned nor raised after 40 s.

## Cause

The client had no timeout after the welcome, and the kernel of a stopped process still answers TCP's keepalives.

## Fix

As [the Rust client](bug-send-and-recv-ignore-wait-when-nic-is-paused.md) does, it says hello on a second connection after each second of silence. It raises `OSError` once the NIC has given no sign of life for its `patience`.

## Test

`the_python_example_gives_up_a_nic_that_is_stuck_after_it_has_connected`, in `crates/messaging/tests/sockets/promises.rs`.

## Cost

A client that waits opens one short connection a second. A greeting is waited for for 5 s, and the client tries to connect once more before it raises, so it ends later than its `patience` says.
