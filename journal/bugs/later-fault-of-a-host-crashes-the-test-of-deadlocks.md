# A later fault of a host crashed the test of deadlocks

Found by an outside check of the packet engine.

## How it showed

After a cycle of pauses, a job's host crashed or a host became a slow receiver. The run reached its end, and then panicked and lost all its results. Later bit errors could remove the report of an earlier deadlock.

## Cause

The copy was a snapshot of nodes that had been built with all faults. Only their queues of fault events were replaced, and six other parts know of faults beforehand.

## Fix

The run is simulated again with only the faults so far, and nothing is edited in a node. See [1791](../1791-copies-from-the-faults-so-far.md).

## Test

The engine's `a_fault_of_any_kind_that_comes_after_a_deadlock_leaves_its_report_as_it_is`.

## Cost

A run with cycles after several different faults is simulated again from its start for each.
