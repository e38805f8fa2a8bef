# A Python client that had been stopped had no patience left for its NIC

## How it showed

A tester of [the fix for the Python client's patience](bug-python-client-ignores-patience-while-connected.md), which caused it, stopped a waiting client for longer than its patience. It woke while its NIC restarted, and gave up after one attempt.

## Cause

The whole of a read that ended with a lost connection counted as the NIC's silence.

## Fix

The silence counts only from a second before the first greeting that goes unanswered.

## Test

`the_python_example_does_not_count_the_time_that_it_was_stopped_against_its_nic`, in `crates/messaging/tests/sockets/promises.rs`, failed without the fix.

## Cost

None.
