# Under `credit`, a sampled run waited for a timeout after a short isolation

## How it showed

A comparison with packets on drawn scenarios found it, as case 101351. A host was isolated for 1.7 ms. With packets the run ends after 12 ms, and the sampled figure was 4.3 s.

## Cause

At the end of the fault's window, a QP had lost one clear-to-send and had nothing else to send, so it was charged its timeout. But its peer still had seven slices of that connection, and was asking for credit. Each of them calls for another clear-to-send, which reveals the loss.

## Fix

A QP is charged no timeout if its connection has a later slice, and the peer is still to deliver a slice or a clear-to-send of that connection on a QP that sends again by itself. A lost last clear-to-send is still charged.

## Test

`figures::a_lost_clear_to_send_is_charged_no_timeout_if_a_later_one_reveals_it` and `figures::a_lost_last_clear_to_send_is_charged_its_timeout_although_the_peer_has_slices_left` in the tests of `fabric-sampled`, and a unit test of a lost slice in its `timeouts.rs`.
