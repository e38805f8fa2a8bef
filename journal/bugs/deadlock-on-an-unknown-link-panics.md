# A deadlock on a link that the tables lack made `explain` panic

## How it showed

The fuzzer found it, with [long random inputs to the target `cells`](../670-fuzzing-again.md). A row of `watchdog` reported a deadlock on a port that had been cut from `ports`, or whose node had been cut from `nodes`, and the folder's hashes were renewed. Building the episode then panicked.

## Cause

Pauses are traced only over known links. But `mark_cycles` made a root of every pause that a watchdog had reported, whether or not its link was known.

## Fix

A watchdog's report counts only on a known link, as the other two ways of finding a cycle already required.

## Test

`a_deadlock_on_an_unknown_link_can_be_explained`, in `crates/fuzz/src/files/cells.rs`.
