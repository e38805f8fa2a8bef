# A fluid run was the clear choice, for promises that nobody had checked

## How it showed

An outside trial of the one rule for passing found it. A fluid run beat a packet run in the same folder, because only the packet run had been seen to drop
packets.

## Cause

Runs of different commands and engines shared a verdict, and a promise that was not checked counted as kept.

## Fix

They no longer share one. Within one command, a rival's broken promises or deadlocks never make the lead of an estimate clear.

## Test

`engines_share_a_verdict_only_if_one_command_asked_for_both`, in `crates/cli/tests/cli/verdicts/passing.rs`.

## Cost

None.
