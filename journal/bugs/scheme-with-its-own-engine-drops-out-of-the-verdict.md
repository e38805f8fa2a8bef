# A scheme with its own engine dropped out of the verdict

## How it showed

A later outside trial of gates and folders found it. `report` judged only one of the two schemes that `run` had compared.

## Cause

Every key that is no table was taken to be shared.

## Fix

The runs of one command share a verdict whatever their engines are.

## Test

`engines_share_a_verdict_only_if_one_command_asked_for_both`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
