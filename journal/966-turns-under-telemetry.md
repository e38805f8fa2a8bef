# Turns under telemetry

## The problem

We blamed the step for the error of large runs under HPCC. But with the shortcuts of a large run, the seeds of case 400312 were 48% too fast, and 42% even with [ACKs within a step](965-acks-within-a-step.md).
Telemetry [hid a third of a round of turns](313-long-steps.md) from every queue. That took off the bursts of turns, and with them the real queues for which HPCC cuts.

## Decision

Nothing is hidden. Eight QPs send in a step in place of four, so that turns make smaller bursts. Like four, eight is a trade of time for accuracy, chosen on these scenarios.

The cells are errors against packets, as logarithms of ratios. The first figure is the mean of 11 seeds, and the others are six dense all-to-alls of 16 to 128 hosts. The rows with new ACKs come from the experiments of journal 965, except the last.

| Steps | Model | Case 400312 | All-to-alls |
|---|---|--:|---|
| 5 µs | Before | −48% | −6, −6, +11, −9, −11, −16% |
| 5 µs | Nothing hidden | −40% | +2, +12, +23, −3, +13, −17% |
| 5 µs | And the new ACKs | −18% | +7, +16, +20, −9, +14, −12% |
| 5 µs | And eight QPs | −5% | +1, +1, +13, −8, −6, −7% |
| 5 µs | No turns | −14% | −10, +2, +19, −9, −17, −6% |
| 10 µs | Before | −46% | −53, −48, +10, −5, −16, −13% |
| 10 µs | Nothing hidden, and the new ACKs | −35% | +29, +13, +38, −3, +25, −12% |
| 10 µs | **As built** | −17% | +14, +15, +14, −4, −2, −12% |

## The cost

The fluid pass of `hall-512` under HPCC took 223 CPU-seconds in place of 115, in one run of a development build on a busy machine. Its mean iteration time moved by 0.8%, and its read p99 went from 1.09 to 1.88 ms. That hall has no packet run under HPCC to compare with.
