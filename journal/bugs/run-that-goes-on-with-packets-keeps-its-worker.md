# A run that had gone on with packets kept its worker

## How it showed

An outside check of the queue found it at commit 265ee6e6. Bob's first run borrowed its cores. His second was still queued after 40 s.

## Cause

The worker believed that the run still had windows, and waited for their end. A run in that state could not lend again.

## Fix

The run tells its executor when it needs no more windows, and [the state machine](../1760-one-state-machine-for-attempts.md) then hands it on as a packet run. A run whose turn is ending can lend again.

## Test

`a_sampled_run_keeps_its_worker_if_the_borrower_ends_first_and_is_handed_on_once_it_has_packets` in `worker/state/tests.rs`, and `an_executor_hears_that_the_windows_have_ended_before_the_run_goes_on_with_packets` in `sampled/tests/sampled/turns.rs`. In the script, Bob's three runs began after 0.5, 0.2 and 0.1 s.

## Cost

None.
