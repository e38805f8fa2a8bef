# Smaller faults of the queue

## How it showed

An outside check of the queue suspected the first three from the code, and we came across the others. None had a script. Each was confirmed by its test, or by the code.

## Cause

1. A worker slept for up to 25.6 s before every claim after crashes, so one owner's broken sweep held up everybody.
2. An owner whose waiting run fitted nowhere had the smallest share, which stopped all loans to others.
3. Samples of over 4 MiB were not saved, in silence, so a very large sampled run that took turns could repeat its windows for ever.
4. Every attempt during a sampled run's windows repeated the end of its pass.
5. A split run's leader counted as lost if the servers were away while it gathered, or another run had the rendezvous.

## Fix

1. A worker backs off from each sweep by itself.
2. Only the runs that the lending worker could take count.
3. The annex of a checkpoint has any number of blobs.
4. On a cluster, a pass takes a checkpoint at its end, if its last is over 2 s old and it holds few restart points.
5. That attempt is released.

## Test

1. `a_sweep_whose_runs_keep_crashing_holds_up_no_other`.
2. `an_owner_whose_run_fits_nowhere_stops_no_loans`.
3. `samples_of_any_size_are_kept_beside_the_checkpoints`.
4. `a_run_that_is_stopped_among_its_windows_does_not_repeat_the_end_of_its_pass`.
5. It has none.

## Cost

A sampled run on a cluster takes one more checkpoint.
