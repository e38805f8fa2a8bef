# One unlucky seed made an equal scheme the clear winner

## How it showed

An outside trial of verdicts and advice found it. Two equal schemes each dropped packets on about one seed in twelve, and 10 of 40 verdicts were `clear`.

## Cause

A broken promise or a deadlock on any seed settled the call from two seeds on.

## Fix

An exact test must rule out luck, at whatever rate of mishaps makes the outcome likeliest. Otherwise `--seeds auto` goes on. Now 2 of the 40 verdicts are clear,
and none of 30 on two seeds.

## Test

`a_broken_promise_or_a_deadlock_makes_a_clear_call_only_on_enough_seeds`, in `crates/verdict/tests/verdicts.rs`.

## Cost

`--seeds auto` takes more seeds if a rival has a rare mishap.
