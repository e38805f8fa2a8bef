# A run with many reads was aborted in its report

Four runs of 300,000 reads passed the check at 280 MB, and died under `ulimit -v` of 2 GB while the verdict was written. An outside check of the limits on memory and time found it.

The verdict held every incast of every run twice, and then as 700 bytes of JSON. It now keeps each run's totals by answer, its first 1,000 incasts and its worst, and every sentence is made from those. The same command takes 505 MB.

A run's incasts are still all in memory while that run is read, at up to 500 bytes each, and the estimate counts them. Pauses are matched to incasts by position, so spilling them would be a new design of `explain`.

The cost is that `incasts` in `verdict.json` lists only those, and `incast_totals` has the rest. The tests are `a_verdict_lists_a_runs_first_incasts_and_counts_them_all` and `a_shortened_list_keeps_the_totals_and_a_worst_incast_that_came_late`.
