# Full coverage kept a timeout that only the fluid model had

## How it showed

A job's gathers overflowed a lossy queue in the fluid model alone, which then waited 4.3 s. No span dropped a packet, but `collective_time` was 144 ms where packets have 0.89 ms. On other seeds it was about 30% too long.

## Causes

| Cause | Fix | Packets | Before | After |
|---|---|--:|--:|--:|
| A stall was looked for in the state at a hand-over. That has the waits after a fault, but not those after a drop at a full queue | The pass follows those waits. One of over five spans makes the run exact | 0.89 ms | 144 ms | 0.89 ms |
| Ranks that had ended the stalled gather waited in the next one, which is timed from its first rank. It had moved no byte, so it got no lag, and its start was on the packets' clock while its end was on the fluid model's | A waiting iteration gets the lag of the one before it. The figures are with a timeout of 60 ms | 0.89 ms | 3.18 ms | 1.17 ms |
| Packets that take over during such a wait resend at once. So a read that waited in both engines was put together from unlike parts | No hand-over comes during a wait that outlasts an overlap, unless waits follow each other for five spans | 16.1 ms | 20.6 ms | 16.1 ms |
| A span could end while one of its QPs waited for a timeout, if the other QPs of that checkpoint or collective made up the bytes. The next span then knew nothing of the loss | A span goes on until such a QP has moved again | 68.3 ms | 3.85 ms | 68.3 ms |

The last two were found by looking for others of the kind, and so were [two kinds of luck](full-coverage-leaves-out-luck.md).

The 30% has [another cause](full-coverage-underrates-a-ring-that-meets-incasts.md). The fluid model cuts the gathers' senders unevenly, and spans inherit those rates. The drift did not show it, since it timed a collective from its first message and not from its first rank.
It now does as the metric does. Such a run is unsure, so by default it becomes a packet run.

## Tests

`a_long_timeout_that_only_the_fluid_model_has_makes_the_run_exact`, `ranks_do_not_wait_for_a_short_timeout_that_only_the_fluid_model_has`, `a_timeout_that_both_engines_have_is_not_cut_by_a_hand_over`
and `a_timeout_of_packets_counts_although_other_qps_make_up_its_bytes`.
