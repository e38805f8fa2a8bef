# An `ack` behind a refused `recv` freed unread messages

Found by following a lead from an outside trial of the live fabric.

## How it showed

An inbox ended at position 2, and two of its backups were down. A client said `recv 3`, a third message arrived, and the client said `ack 3`. It was told only `error the inbox ends at 2`. All three messages were `delivered`, and gone unread.

## Cause

An `error` waits for the backups like any reply, and only then ends its connection. Meanwhile the NIC took further requests. The refused `recv` had not marked the messages as stepped over, so nothing protected them.

## Fix

A connection that is owed an `error` has no more requests taken. It is sent no more messages either, which would have counted as seen.

## Test

`an_ack_behind_a_refused_recv_frees_nothing_although_the_inbox_has_reached_it_since` and `a_client_whose_ack_was_refused_is_sent_no_message` in the crate `messaging`.

## Cost

None.
