# After an inbox was full for a moment, a message failed while a later one was crossing

## How it showed

An outside check of the live fabric found it. A full inbox dropped a small message, and was emptied 4 s later. Its sender had begun 8 MiB meanwhile, and both messages failed.

## Cause

After a query, progress does not renew a stream's time, and no other query is sent while a datagram is in the transport. Later messages were still handed to the transport.

## Fix

A stream that is owed an answer repeats its query while later messages cross. An answer that asks for the message again lets their progress count.

The first try held later messages back until the answer had come. The bug's script passed, but an existing test of single steps relies on their going ahead, as a stream with a slow receipt does.

## Test

`a_message_whose_query_was_of_no_use_does_not_fail_behind_a_later_one_that_is_slow_to_cross` in `crates/messaging/src/state_machine/step_tests.rs` has the other way there, an answer that is lost. The bug's script passes.

## Cost

The later message crosses twice, since its receiver drops it the first time.
