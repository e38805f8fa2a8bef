# Steps under telemetry

## The problem

[Journal 800](800-what-is-left-of-the-estimates.md) found that steps of 5 µs make a job under HPCC too fast on all 11 seeds of case 400312. It proposed the shortest step for small runs.

## Decision

A run takes steps of 1 µs if its scheme reads telemetry and it has no [shortcuts](601-shortcuts-only-in-large-runs.md), which means at most 100 GB. So the rule needs no new threshold.
If a link or a receiver would move under 50 bytes in such a step, the step is longer, so that no scenario is refused that ran before.

A solo takes the steps and the shortcuts of its whole run. Otherwise the solo of a large run would be a small run, and would measure the error of another model. That was already so for a run whose steps are long by default.

The cells are collective times of case 400312 in µs. The second row is from journal 800.

| Seed | 400312 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Packets | 431 | 487 | 305 | 358 | 311 | 226 | 398 | 280 | 389 | 373 | 334 |
| Fluid, before | 254 | 429 | 235 | 291 | 240 | 199 | 298 | 202 | 283 | 325 | 327 |
| Fluid, with this and [journal 961](961-the-wait-of-feedback.md) | 355 | 506 | 290 | 302 | 303 | 222 | 364 | 232 | 313 | 345 | 354 |
| Sampled, with both | 356 | 506 | 292 | 305 | 304 | 223 | 366 | 234 | 310 | 347 | 353 |

The mean error fell from 20% to 10%. Journal 800 has the step by itself, which is within 5 µs of the third row.
The case's own seed is still 18% too fast, and its sampled interval ends at 403 µs, so it is [an expected failure](962-expected-failures-of-the-estimates.md).

## A wrong guess

We expected all figures under telemetry to get better. These are 90 drawn scenarios with default settings under `hpcc`, `hpcc-pint` and `powertcp`, each against one packet run.
A cell has the mean and the worst error of the fluid model, as the logarithm of a ratio.

| Figure | Scenarios | Before | With both changes |
|---|--:|---|---|
| Collective time | 24 | 2.2%, 11% | 2.1%, 9% |
| Iteration time | 38 | 1.7%, 9% | 2.1%, 26% |
| Read p99 | 29 | 8.5%, 40% | 8.5%, 65% |
| Write p99 | 18 | 6.4%, 60% | 8.0%, 68% |
| Last delivery | 90 | 2.1%, 24% | 1.8%, 19% |
| Peak queue | 51 | 21.9%, 281% | 7.7%, 37% |

Only the peaks gain much. Times are less biased towards the fast side, and no nearer. Plain scenarios 961245, 961136 and 961082 got worse by over 15 points, and are not traced.

## The cost

An all-to-all of 64 MiB on 32 hosts under HPCC ran four times in each run below. These are CPU-seconds of a development build on a busy machine.

| Engine | Three runs | Collective time |
|---|---|--:|
| Fluid, 5 µs | 0.64, 0.69, 0.58 | 2.15 ms |
| Fluid, 1 µs | 3.79, 4.13, 3.77 | 2.25 ms |
| Packets, one run | 3.1 | 1.82 ms |

Without turns, each step visits every QP that is busy. So the fluid engine is now no faster than packets on a small, dense all-to-all under telemetry.
We accepted that because a wrong answer comes first, and such a run takes seconds. A model of the queues within a step would cost less, and would also mend large runs, which keep the error. It was not tried.

## Campaigns

The method is that of [journal 530](530-gaps.md), and the builds had both changes. The last two rows have only schemes that read telemetry, and the plain one includes the three scenarios that got worse.

| Scenarios | Run | Sure marks contradicted, fluid and sampled | Intervals that miss |
|---|--:|---|---|
| 960001 on | 116 | 0 of 165, 0 of 1,320 | None |
| Plain, 966001 on | 99 | 0 of 149, 0 of 1,395 | None |
| 963001 on | 93 | 0 of 168, 0 of 1,011 | 1 and 3 of 1,575 |

Those misses are new, and are not traced. Under `powertcp` with slow receivers, the `slowdown_p99` of 963237 went from 2.7 to 3.3, where packets give 1.5. Under `hpcc-pint`, the exposed communication of 963266 went from 7.8 to 8.3 ms, where packets give 6.8.

`validate fluid --seed 1001 --halls 0` had no contradicted mark. Two sampled intervals missed, in scenarios 1034 and 1035, exactly as they did before. The halls were not run, and no run with long steps by default has tested its solos.
