# A report ignored `FABRIC_BENCH_MEMORY`

A sampled run that went on with packets took 1,061 MB under a stated limit of 300 MB. An outside check of the limits on memory and time found it. It is a case of two doubts that the project had recorded.

The tables of the packet run's report were sized by the system's limit alone. They now heed the stated one, and the whole process is watched against it. See [the decision on memory](../1891-one-limit-on-memory.md).

The packet run still uses the reservation of its estimate. `a_run_is_not_refused_for_rows_that_it_streams_or_never_writes` has a report of 1.2 million rows under 300 MB, and the command would be ended if it held them.
