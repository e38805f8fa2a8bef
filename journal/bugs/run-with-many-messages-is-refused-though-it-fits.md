# A run with millions of messages was refused, though it fitted

3 million messages were refused for 1 GB under a limit of 0.72 GB. Forced, the run took 160 MB. An outside check of the limits on memory and time found it.

The estimate counted rows that the report streams under such a limit. Tables now count for at most a quarter of the limit, and never towards a refusal. See [the decision on memory](../1891-one-limit-on-memory.md).

The test is `a_run_is_not_refused_for_rows_that_it_streams_or_never_writes`.
