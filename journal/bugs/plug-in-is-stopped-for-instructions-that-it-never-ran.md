# A plug-in was stopped for instructions that it never ran

## How it showed

An outside trial of the clients found it. A call of about 15,000 instructions "did not return within 1000000 instructions", because its loop held a long branch that was never taken.

## Cause

The limit was wasmi's fuel. Its translator charges fuel on entry to a function, a `loop`, an `if` or an `else`, and a `block` is charged with whatever encloses it. clang compiles an `if` to a `block` and a `br_if`.

## Fix

The module is rewritten so that each basic block counts itself, and wasmi's fuel is off. [Journal 631](../631-counting-a-plug-ins-instructions.md) has the options.

## Test

`only_the_instructions_that_a_call_runs_count_against_it` in `crates/cli/tests/cli/plugins.rs`. The same law is stopped if it takes the branch, or has more turns.
