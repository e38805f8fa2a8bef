# Under CBFC, a fabric that was mostly paused had no pause frames

## How it showed

Eight senders to one receiver under `pfc-only` and `cbfc.enabled` were paused for 71% of their time. The run had 0 pause frames, so it met `pause_frames = "none"`.

## Cause

A pause frame was counted when a receiver held all but one frame's credits. While a queue drains, some credits are always on the link, so the sender runs out although the receiver never holds that many.

## Fix

Each wait for credit counts as one pause frame, at the port that waits ([1470](../1470-new-hardware-and-odd-devices-tried-as-a-new-user-would.md)).

## Test

`cbfc::every_wait_for_credit_counts_as_a_pause_frame` in the tests of the engine.

## Cost

Runs under CBFC have other digests, and far more pause frames than runs under PFC.
