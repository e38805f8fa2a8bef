# A failing plug-in crashed a sampled run

## How it showed

An outside check of the estimates of commit 265ee6e6 found it. A plug-in that trapped ended the whole command with exit code 101 under `--coverage`, and the runs of other schemes were not done.

## Cause

A plug-in fails by unwinding. Nothing caught that in windows, solos and spans, nor in the look ahead for a second span.

## Fix

Every window, solo and span turns it into a violated invariant, wherever it runs. After a failed look ahead the pass begins, meets the same failure and reports it.

## Test

`plugins::a_law_that_fails_ends_only_its_own_sampled_run` in the tests of the command.
