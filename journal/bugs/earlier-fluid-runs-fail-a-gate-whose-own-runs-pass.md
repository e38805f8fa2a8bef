# Earlier fluid runs failed a gate whose own runs passed

## How it showed

An outside trial of the one rule for passing found it. After a fluid look at two schemes, a packet gate on one of them in the same folder exited with 1.

## Cause

The one hash had made the engine a variant's own setting, so the other scheme's fluid runs joined the verdict. No release had that.

## Fix

Runs with different engines share a verdict only if one command asked for both.

## Test

`engines_share_a_verdict_only_if_one_command_asked_for_both`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
