# After an inbox was full for a moment, a message failed while a later one was crossing

## How it showed

An outside check of the live fabric found it. A full inbox dropped a small message, and was emptied 4 s later. Its sender had begun 8 MiB meanwhile, and both messages failed.

## Cause

After a query, progress does not renew a stream's time, and no other query is sent while a datagram is in the transport. Later messages were still handed to the transport.

## Fix

A stream that is owed an answer sends no later message, which its receiver might only drop. So it can always ask again.

## Test

`a_message_whose_query_was_of_no_use_does_not_fail_behind_a_later_one_that_is_slow_to_cross` in `crates/messaging/src/state_machine/step_tests.rs` has the other way there, an answer that is lost. The bug's script passes.

## Cost

Once a receipt is overdue, the stream's new messages wait for it, even if its window has room.
