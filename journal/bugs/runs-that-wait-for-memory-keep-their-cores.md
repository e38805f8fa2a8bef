# Runs that waited for memory kept their cores

## How it showed

Eight of twelve sampled runs of `hall-16k` fitted a machine of 62 GB. While they ran, [over a third of its cores were idle](../1260-where-the-time-of-the-main-job-goes.md).

## Cause

A run gave up its cores if the memory that it needed had been reserved. But it reserved its own only later, after counting its load, so runs that began together all found room. The four that then had to wait held 11 cores.

## Fix

A run reserves its memory in the same step in which it asks. One that waits still holds one core, which keeps a sweep from building all its runs at once.

## Test

`runs_that_do_not_fit_together_learn_so_at_once_and_take_turns` in `crates/engine/src/memory.rs` covers the reservation. No test holds the scheduler to the race itself.
