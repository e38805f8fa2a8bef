# A killed gate with automatic seeds passed when its folder was resumed

## How it showed

A later outside trial of gates and folders found it. The gate fails on its sixth seed. Killed in its first round and resumed as a folder, it exited with 0.

## Cause

Summaries said only after a round that their seeds were automatic, and the exit code did not ask whether the verdict was settled.

## Fix

They say so from the start. The resumed folder exits with 3, and suggests the command that goes on.

## Test

`a_gate_with_automatic_seeds_does_not_pass_on_a_first_round_that_was_resumed`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
