# Early timeouts were blamed on the line rate

## How it showed

1 GB crossed a link with a round trip of 30 ms, under a timeout of 10 ms. It was sent about three times over and missed its limit. The cause was given as `line_rate`, although the same links met the limit with a longer timeout.

## Cause

No suspect covered timeouts. On the last rerun's faster links the whole message left before the first timeout, so the links got the blame.

## Fix

`early_timeouts` is a cause. It is suspected if a run has more timeouts than drops, or if it has any and a round trip through its deepest queue outlasts one.

In its rerun, senders probe before they resend, and no timeout is under two round trips. We did not simply lengthen the timeout, because that also makes every real loss dearer, which would hide the gain in a run that has both.

At first it was tested after `straggler`. In 2 of 88 planted cases a late start of 1 ns or 4 µs was then named first, because needless resends make a run erratic. So it now comes directly after `headroom`.

A scenario whose timeout is under its round trip also gets a warning.

## Test

`routing::a_timeout_that_is_shorter_than_the_round_trip_is_named_and_not_the_line_rate` and `campaign::planted_early_timeouts_are_named`, among the command's tests of causes.

## Cost

Such a run has one more suspect, and so up to two more reruns. The measured waits still count the time as idle links.
