# Full coverage left out the luck of marks, losses, paths and pauses

## How it showed

| Scenario | Packets | Full coverage | Its interval |
|---|--:|--:|---|
| Few packets are marked, and a QP that gets a CNP is slow for 20 ms | 29.9 ms | 6.0 ms | 5.4 to 6.8 ms |
| A checkpoint overflows a lossy queue after the first span | 3.3 or 67.7 ms, with switches that differ by 1 ns | 3.2 ms | 1.5 to 6.9 ms |

## Cause

The gap of unlucky marks closed at full coverage, and so did that of an overflow once a span had one. But a span draws other marks than a packet run, and loses other packets.
One mark can cost a long recovery, and the loss of a QP's last packet costs a timeout.

## Fix

Both gaps stay open, as at any other coverage. The widths of halls already hold the luck of marks, so that gap widens only the others. The count of an overflow that spans had keeps its own interval.

## Cost

A fabric that overflows has no sure times at full coverage. It becomes a packet run if that is within `max_exact_work`, and otherwise **those marks are only unsure**.

## Three more of the kind

Drawn scenarios then gave these. Each such mark is now unsure, and so leads to packets if those are affordable. None of the figures was made right.

| Case | Packets | Full coverage | Likely cause | Fix |
|---|--:|--:|---|---|
| 150258, the share of time paused | 27% | Surely 0 | A queue needs longer than a span of 2 ms to reach XOFF again. Spans of 20 ms give 27% | The share has a width if the fluid model had pauses |
| 152210, a collective under adaptive flowlets | 0.88 ms | 1.14 to 2.18 ms | A hand-over has no table of flowlets, so each span chooses their paths afresh. With ECMP or spraying, it is within 1% | Flowlets leave a gap |
| 151079, pause frames | 0 | 20 to 839 | Three of 29 spans had pauses, and the fluid model had none. Why they did was not traced | Such counts are unsure |

## Tests

`an_interval_allows_for_a_mark_that_no_span_drew`, `an_interval_allows_for_a_timeout_that_other_losses_would_cost`, `time_paused_is_not_surely_nothing_if_the_fluid_model_had_pauses`,
`an_interval_allows_for_the_other_paths_of_flowlets` and `pauses_that_only_later_spans_had_are_not_sure`.

`gaps_of_the_fluid_model_close_unless_a_drift_could_fill_a_queue` required the gap of marks to close, which was the bug. It now requires that this gap stays, and the same as before of all others.
