# Reads that started together passed the check of memory, and aborted the run

400,000 reads from 256 servers, all at time 0, were estimated at 2.5 GB, and the run was aborted at 4.2 GB. An outside check of the limits on memory and time found it.

Nothing counted the messages that wait in NICs. The estimate now drains each load of reads at its clients' line rate, and counts the highest backlog, which no scheme can avoid. A waiting message took 660 bytes with packets and 350 in the fluid engine, for 2.6 and 5.1 million of them. The estimate uses the lower figure, and refuses this run at 36 GB.

Backlogs of other loads are not counted. A run that has one is stopped at the limit, as [the decision on memory](../1891-one-limit-on-memory.md) describes. The tests are `reads_that_must_all_wait_at_once_are_refused_and_the_same_reads_spaced_out_are_not` and `a_run_that_outgrows_the_stated_limit_is_stopped_and_goes_on_to_the_same_result`.
