# A sampled `advise` never ended its own stress test

## How it showed

An outside trial of the estimates found it. The run with a failed link had not ended after five minutes.

## Cause

A link that went down while it was paused had its queue reset in every step, and with it the note that its pause was about to end.

## Fix

A dead link loses only its bytes.

## Test

`recovery::the_pause_of_a_link_ends_if_the_link_goes_down` in the tests of `fabric-fluid`.

## Cost

None.
