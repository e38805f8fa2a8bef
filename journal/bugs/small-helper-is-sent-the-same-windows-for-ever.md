# A helper that was too small for a run's windows was sent them again at once

## How it showed

An outside review of the queue found it in the code.

## Cause

Only a follower remembered that it had lacked memory. An interactive run's windows could so keep a small worker from other work.

## Fix

A helper stays out of that run for 10 minutes too, and logs why.

## Test

`a_helper_that_is_too_small_for_a_runs_windows_is_not_sent_them_again`.

## Cost

It stays out even if fewer windows at once would have fitted.
