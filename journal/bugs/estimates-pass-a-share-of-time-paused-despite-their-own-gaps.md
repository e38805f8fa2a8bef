# Estimates passed a share of time paused despite their own gaps

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A ring was paused for 82% of a collective with packets. Both estimates gave 0%, and at most 30%, although their summaries said that ports can be paused at times that had no packets.

## Cause

That gap moved only `pause_frames` and `longest_pause`.

## Fix

One pause can be all of the time of a transfer, so the gap also takes the upper end from every share of time paused, and from the share of victims.

## Test

`inputs::a_load_that_can_meet_a_pause_has_no_upper_end_to_its_share_of_time_paused` in the tests of `fabric-sampled`.

## Cost

No estimate passes a limit on time paused if any switch can pause. That costs `hall-16k` two marks.
