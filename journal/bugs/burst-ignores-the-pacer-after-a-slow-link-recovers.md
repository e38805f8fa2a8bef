# A sender ignored its pacer after its slow link recovered

## How it showed

A campaign of random scenarios on a build with assertions found it. Seed 14500115 panicked with "a burst outlasted a limit". A release build has no such assertion, and sent at line rate until the scheme's next event.

## Cause

A burst is planned if the pacer's delay is no longer than the frame that has just started. On a slowed link that also holds for a sender whose rate has been cut.

## Fix

A burst ends when its port's rate next changes.

## Test

`slow_links::a_sender_keeps_to_its_pacer_when_its_slow_link_recovers` in the command's tests.

## Cost

Digests change for runs in which a host's slow link recovers under a scheme without a window.
