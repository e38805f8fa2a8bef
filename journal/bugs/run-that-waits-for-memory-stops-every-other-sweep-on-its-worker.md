# A run that waited for memory stopped every other sweep on its worker

## How it showed

An outside check of the queue had a worker of 3 cores and 340 MB, with a long run of 200 MB that took no checkpoints. While a second run of 200 MB waited for that memory, a third owner's runs of 20 MB got no result for a minute.

## Cause

The worker added the memory of the waiting run to that of its lender, although the two never run together. The free memory was then negative, so no sweep fitted.
The simulation missed it, since it excused an idle core whenever any sweep was too large. The wait itself was [another bug](run-waits-a-minute-for-memory-beside-an-idle-worker.md).

## Fix

A waiting run counts only with what it needs beyond its lenders' memory. So other runs get what is free both now and after the exchange. This also holds where the lender has a long window or span.

## Test

`a_run_that_waits_for_memory_keeps_out_only_those_that_would_not_fit_beside_it` in `worker/state/tests.rs`, and `small_runs_go_on_while_a_large_one_waits_for_the_memory_of_long_windows` in `server/simulation/tests.rs`.
The simulation now excuses an idle core only for the sweeps that the worker calls too large. It still takes the worker's word for which those are, and the two tests check that word.

## Cost

None that we know of. The waiting run still keeps one core.
