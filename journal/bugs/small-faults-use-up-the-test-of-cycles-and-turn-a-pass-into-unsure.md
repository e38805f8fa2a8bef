# Small faults used up the test of cycles, and turned a pass into `unsure`

Found by an outside check of this round's fixes to the packet engine.

## How it showed

A run of 8 hosts had harmless cycles of pauses, and one host was a slow sender for 1 µs in every 10 ms. The last release passed it in 5 s. After [1791](../1791-copies-from-the-faults-so-far.md) it took 20 s and had 3,065 untested cycles. The tester also read that the last copy, without a watchdog, was then skipped.

## Cause

The run was simulated again from its start for each cycle that followed another fault, so the work was the number of faults times the run. The last copy was made only if every report was a slow cycle.

## Fix

One repeat serves all cycles, and each copy's nodes are rid of their later faults. Only a fault on which work under way already depends needs a new start. See [1793](../1793-one-repeat-for-many-faults.md). The last copy is made whenever no deadlock has been found.

## Test

The engine's `faults_between_harmless_cycles_do_not_have_the_run_repeated_for_each`, with seven kinds of fault, and its unit test `a_deadlock_is_still_found_after_cycles_that_were_left_untested`. That one is handed its untested cycle, because using up the real limit takes 100 million transmissions.

## Cost

A run whose test has given up takes one more copy. Many crashes or freezes of a host that computes, or outages in a scale-up domain, can still use the test up.
