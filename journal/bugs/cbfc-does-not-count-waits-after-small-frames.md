# Under CBFC, waits after small frames did not count as time paused

Found by an outside check of the packet engine.

## How it showed

Two senders without rate control shared one receiver, so each stood still for half of the time. With messages of 512 B, CBFC gave a `paused_share` of 0.96%, where PFC gave 50%.

## Cause

A pause began one *full* frame after the last frame began, whatever that frame's size. Credits return about every 512 ns, so most waits ended before they counted. The rule was there because `check` joins two pauses with less than a full frame between them.

## Fix

A pause begins when the frame that was really sent has left. The summary says `uses_cbfc`, and `check` then takes a gap for a release if the smallest frame fits in it and the port has sent a packet for each such gap. The escape class keeps PFC's rule.

We considered keeping the full frame after long pauses only, which needs no change in `check`. That would still have left out up to a tenth of the wait with jumbo frames.

## Test

The engine's `a_port_that_waits_for_half_of_the_time_is_paused_for_half_whatever_the_size_of_its_frames`, and the checker's `under_cbfc_a_release_need_only_let_a_small_frame_leave_and_one_must_have_been_sent`.

## Cost

Digests change under CBFC wherever a short frame or an ACK spends the last credits. Such runs have more rows in `pauses`.
