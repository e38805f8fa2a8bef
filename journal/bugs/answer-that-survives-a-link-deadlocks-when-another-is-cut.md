# An answer of `--survive link` deadlocked under another cut

## How it showed

An outside check of the searches found it. Four writes were confirmed with no change, and a cut at 16 µs on a confirmed seed caused a deadlock and a last delivery at 3.2 ms, for a limit of 2 ms.

## Cause

Links were cut only near a last packet, when queues are empty, and at time 0 with routes that changed at once. Neither sends a busy queue into a routing loop.

## Fix

Under [the new method](../1850-surviving-any-cut.md), half of an answer's listed cuts come early in a part or during its messages, with the scenario's own reconvergence. Only the cut that stands for a link which is already down has instant routes. The scenario now gets one change, and passes the 16 cuts of the check with at most 1.11 ms.

## Test

`a_deadlock_after_an_early_cut_refutes_an_answer_and_the_run_is_named`.

## Cost

That of [the new method](../1850-surviving-any-cut.md).
