# A condensed run with a QP for each message kept a kilobyte for each slice

960,000 slices under `hpcc-ns3` took 1,080 MB for an estimate of 150 MB, and 8 million aborted the run. A tester found it.

The condenser kept each connection until the run ended, with its check of order and its open transfer. No record says that a QP has closed, and NCCL's channels reuse one while it is busy, so the end of a message does not show it either.

Under that setting, each millisecond now retires the connections whose messages have all been delivered and acknowledged. Their transfers become rows, and one byte keeps how many messages each has had. A connection that turns out to be open is revived from that byte, so a late duplicate or a gap is still found. The digest does not change. `transfers` has its rows in another order, and a QP that falls idle and goes on may have one more.

That was not enough for the tester's script. The simulation then fitted in 300 MB, but the report took 643 MB, because `explain` holds every transfer and the first message of every QP in order to trace paths. **That still grows with the slices,** by about 550 bytes each. The estimate now counts it in a fabric without scale-up domains, so the script's run is refused. With domains the command can still end for lack of memory in its report, with its runs finished and kept.

The tests are `a_condensed_run_with_a_qp_for_each_message_keeps_no_closed_qp` and `a_connection_that_was_retired_is_checked_as_before`.
