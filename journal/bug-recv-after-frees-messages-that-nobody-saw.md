# `recv --after` freed messages that nobody had seen

## How it showed

A tester of the live fabric's clients found it. Five messages were `delivered` and unread. `recv --after 5` printed nothing, and all five were gone.

## Cause

`--after` is meant for the `recv` that follows a killed one, so it acknowledges its position. Nothing checked that position, and the help did not say that it frees anything.

## Fix

The NIC notes which arrivals it has sent to no client. It refuses an `ack` from a connection whose `recv` stepped over one, so the command exits with 2 and frees nothing.
The help and the documents say that `--after` frees all up to its position.

The NIC cannot know what a client did with a message that it was sent, and after a restart it does not know what it has sent. In both cases `--after` is believed.
To refuse it there would refuse its intended use, which looks the same. To free nothing would fill the inbox.

## Test

`recv_steps_over_messages_only_if_a_client_has_been_sent_them`, in `crates/cli/tests/cli/send_and_recv.rs`.

## Cost

The protocol has one more `error`. A client that means to discard unread messages must send its `ack` on a connection that has not stepped over them. A NIC keeps a number in memory for each unread message.
