# Catching up

## The question

One of 32 runs of `hall-512` [had diverged](1363-the-hall-on-a-thousand-cores.md), under DCQCN with seed 6, and catching up was a quarter of the work. What do spans wait for?

## Measurements

We ran that seed again, and printed what each span still lacked whenever it looked. **It no longer diverged,** so the cause on the earlier build is not proven. It had 145 spans, and sent 1.15 times the transmissions that count.

| What a span waited for after its seam | Transmissions, of those before the seams | Longest wait |
|---|--:|--:|
| Single chunks of the checkpoint, although the checkpoint as a whole had caught up | 7.1% | 26 ms |
| Operations of jobs | 1.4% | 12 ms |
| The bytes of a collective or a message | 0.6% | 12 ms |
| Single reads and background messages | Under 0.1% | 2 ms |

A chunk is late if its QP is cut further with packets than in the fluid model. The wait was limited to 100 ms, which was meant to find timeouts. DCQCN adds 0.17 Gb/s a millisecond, so a QP that starts from nothing needs that long
for what 40 Gb/s sends in one span. That is the likeliest cause, and the whole hall has 32 times as many QPs.

## The choice

A span in which no packet was dropped now waits ten times as long. `a_span_waits_for_a_qp_that_is_slow_and_has_lost_nothing` has a small run that diverged before.

Taking the times of the late chunks from their pace would save most of the catching up, and would bound the longest span. It gives up "every packet", and was not built.
