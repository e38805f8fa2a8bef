# Three exports held every row in memory

`export RUN hpcc-fct` of 1.5 million messages was aborted under a limit with which `check` worked. So were `hpcc-pfc` and `perfetto` with millions of pauses. An outside check of the limits on memory and time found it.

Each collected a table to sort it. They now use the external sorter. `hpcc-fct` sorts twice, since a source port counts the earlier connections of its pair of hosts. `perfetto` also searched all loads for each message and all rows of a track for each slice, and now uses a binary search and a heap.

On three runs, all three exports are the same as those of 265ee6e6, byte for byte. With 450,000 messages, `hpcc-fct` took 206 MB and 1.3 s of CPU before. Under a limit of 80 MB it takes 118 MB with the program's own pages, and 2.2 s in the unoptimised test build.

The test is `exports_that_sort_give_the_same_within_a_limit_that_their_rows_exceed`.
