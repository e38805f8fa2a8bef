# Leads between estimates were sure if a read never finished

## How it showed

An outside trial of the estimates found it. With a crashed client, a gap of 5 points of fairness between two fluid runs was sure.

## Cause

The comparison of what did finish left out the intervals. So did that of losses, and the test of `--seeds auto` for level schemes.

## Fix

All three allow for the intervals.

## Test

`estimates_of_what_did_finish_give_no_sure_lead`, in `crates/verdict/tests/verdicts.rs`.

## Cost

None.
