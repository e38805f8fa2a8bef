# `buffer` and `tune` called an unsure estimate a failure

## How it showed

An outside trial of the estimates found it. `buffer --engine fluid` said that no size will do, where packets pass with 1.04 MB.

## Cause

Their words knew only a pass and a failure.

## Fix

The words follow the mark. `buffer` names the sizes that are unsure and the engine that can decide them, and `buffer.json` marks them.

## Test

`searches_do_not_call_an_unsure_estimate_a_failure`, in `crates/cli/tests/cli/verdicts/unsure.rs`.

## Cost

None.
