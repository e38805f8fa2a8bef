# A condensed run lost the slowdown of traffic that had failed

## How it showed

Found by an outside trial of the packet engine. A job crashed before it sent gradients. The full run gave them an infinite slowdown, and the condensed run none.

## Cause

Unsent slices were counted by tag alone, and the few with rows were all inside a scale-up domain. The others were added to whichever size had fared worst.

## Fix

They are counted by job, tag, size and way, as slowdowns are, in `condensed.unsent_slices`. Those on the network count as infinitely slow.

## Test

The command's `traffic_that_failed_before_it_was_sent_has_its_slowdowns`.
