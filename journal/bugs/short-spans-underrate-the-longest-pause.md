# Spans that are shorter than a pause surely passed a limit on the longest pause

Incasts paused a port for 3.8 to 4.5 ms with packets. At full coverage with `span = "200us"`, the longest pause was 0.74 ms, and at most 2.7 ms.

A hand-over has no pauses, so each span begins them afresh, and the tables cut them at the seams. The interval now reaches as far as the longest pause that a span or the fluid model saw uncut. The figure itself is as short as before.

The test is `an_interval_allows_for_a_pause_that_outlasts_a_span`.
