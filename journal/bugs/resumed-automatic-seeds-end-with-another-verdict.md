# Resumed automatic seeds ended with another verdict

## How it showed

An outside trial of verdicts and advice found it. A command that was killed early in its second round ended with 15 seeds for both schemes, and not with 15 and
10.

## Cause

It first completed the round for only the schemes that had a folder in it.

## Fix

A resumed command takes every look again, without the later runs. Rounds that only another command had begun are completed last.

## Test

`a_command_that_was_killed_early_in_a_round_ends_with_the_same_verdict`, in `crates/cli/tests/cli/auto_seeds.rs`.

## Cost

A resumed command measures its runs at each look.
