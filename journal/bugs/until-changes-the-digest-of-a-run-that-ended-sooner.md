# `--until` changed the digest of a run that ended sooner

## How it showed

An outside trial of the packet engine found it. A limit of 1 µs after the last ACK gave a finished run with another digest.

## Cause

The last epoch was cut at the stop time, so the ports' counters lacked the frames in flight.

## Fix

A run whose load has ended by the stop time goes on to the end of its epoch.

## Test

`stopped_runs::a_run_whose_load_ends_just_before_the_stop_time_is_not_changed` in the command's tests.
