# A run with `until` was refused for the memory of its whole load

The first 2 ms of 200,000 reads were estimated at 2.5 GB, and took 165 MB. An outside check of the limits on memory and time found it.

The rows of the whole load were counted, though a stopped run only counts most of its unsent messages. Rows and reads now count only up to `until`.

The test is `a_run_is_not_refused_for_rows_that_it_streams_or_never_writes`.
