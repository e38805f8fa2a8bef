# A run that delivered over 36 PB could not be read

1,024 GPUs did 2,100 all-reduces of 10 GB. The run finished, and every command then refused its summary: "`delivered_bytes` cannot be 37632000000000000". An outside check of the limits on memory and time found it.

One limit of 2⁵⁵ applied to every figure of a folder, and nobody had compared it with what a scenario can give. Totals now have only the limit of their type, so the folders that were refused open. A run that would send over 2⁶³ bytes by its `until` is refused before it begins. [Journal 1890](../1890-reading-what-was-written.md) goes through every figure.

The tests are `a_run_that_delivers_a_hundred_petabytes_is_read_by_every_command`, `a_run_whose_bytes_no_total_could_hold_is_refused_unless_it_is_stopped_in_time` and `totals_are_read_up_to_the_most_that_their_type_holds`.
