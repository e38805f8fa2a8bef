# A sweep whose scenarios were on absent servers held up every other

## How it showed

An outside review of the queue suspected it. A trial left a queued sweep's file of jobs on one stopped server only. No run of a second sweep ended in a minute.

## Cause

The first sweep had the fewest runs under way, so every claim chose it, and failed.

## Fix

A server passes over such a sweep for 5 s, and its command is told why it waits.

## Test

`a_sweep_whose_scenarios_are_only_on_an_absent_server_holds_up_no_other`.
