# The import refused a script whose algorithm defaulted to `auto`

## How it showed

An outside trial of the fixes to the import and the export found it. A launcher has `ALGO=${ALGO:-auto}`, and exports `NCCL_ALGO=$ALGO` only if that is not `auto`. Public launchers do this. The whole import ends with exit code 2 and "NCCL_ALGO cannot be `auto`", though the script never gives NCCL that value.

## Cause

Commit 62f9a0b8. `expanded` in crates/config/src/import/nccl.rs calls a value that it worked out certain, and `describe` refuses a certain list that is invalid.

## Fix

A list that was worked out and is invalid is not certain, so it is left out with a note.

## Test

`a_default_that_nccl_would_refuse_is_left_out`.
