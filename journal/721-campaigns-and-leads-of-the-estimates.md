# Campaigns and leads of the estimates

## Campaigns

The method is that of [journal 530](530-gaps.md). *Plain* scenarios have default settings and no faults. The program refuses about one in 20.
Each row had all the fixes that the rows above it led to. Only the plain scenarios of the second row had been seen before, and only in part.

| Build | Seeds, wide and plain | Scenarios with a contradicted mark, wide | Plain | Plain sampled marks that are unsure |
|---|---|--:|--:|--:|
| 8175f1fb | 100001 and 110001 on | 3 of 600 | 4 of 578 | about 45% |
| [Luck in marks](720-luck-in-marks.md) | 101001 and 110001 on | 3 of 1,000 | 2 of 1,000 | 45.1% |
| Luck in pauses | 200001 and 210001 on | 0 of 750 | 1 of 750 | 42.5% |
| Reads beside jobs | 300001 and 310001 on | 2 of 750 | 2 of 750 | 45.2% |
| All these fixes, stopped early for time | 400001 and 410001 on | 1 of 589 | 1 of 519 | 47.9% |

Every campaign has found a new kind, so we expect more, at one scenario in 400 to 1,500. Cases 400312 and 410502 are open, in `known-issues/estimates`. About 0.1% of the sampled intervals still miss the packets' range, so a limit nearer than 20% is wrong more often.
The nearest misses are jobs under HPCC and its variant with PINT, which were a third off (plain 110647 and 110763). We did not trace those.

`validate fluid --halls 0` had no contradicted mark with the build of the fourth row. The halls and `hall-16k` were not run.

## Costs and wrong guesses

- Luck in pauses at first applied to every percentile. The longest pause of `llama-70b` lasts 4.3 ms, which made its read p99 unsure. Its three marks now pass again, with 6.2% coverage and 401 s of CPU time in a development build on a busy machine.
- A share of time paused at first lost its lower end unless a window held the whole operation. That gave 0 to 100% for a sure 79%, and was undone.
- `the_intervals_meet_the_range_of_the_packet_runs` demanded that a DCQCN tail of 0.95 ms be known within a factor of two. Luck in marks is wider, so for that one figure it now demands a width of at most 1 ms.

## Admitted bugs

| | Outcome |
|---|---|
| K2 | Fixed before, in [journal 531](531-order-and-timing-in-queues.md). Scenario 7028 has no contradicted mark. The hall was not run again |
| K3 | [Fixed before](bugs/short-run-underprices-bit-errors.md), and not tried again |
| K4 | Open, as the campaigns show |
| K5 | Fixed before, by the gaps. No campaign had a contradicted mark on overflow or deadlocks |
| K6 | The marks allow for the timeouts. [Some false timeouts are gone](bugs/estimates-charge-a-timeout-to-a-qp-that-sends-again.md). Whether a figure has one is still luck |
| K7 | Go-back-N under loss and TIMELY are gaps, and their figures are still wrong. The order of schemes in `inference` was not tried |
| L1 | No margin was changed. The least bus bandwidth now counts as a tail |
| L2 | See `validate fluid` above |
| L11, L12 | Both tests pass, and neither loosened limit is about an answer. Their earlier limits were not tried |

## Leads

| Lead | Outcome |
|---|---|
| Cases 1121, 1180, 1411, 1576, 1667, 1700, 2268, 3287 and 4252 | Every interval holds the packets' figure |
| `nic.reorder_window`, trimming with REPS, 256-to-1 under Swift, giving up early, flowlet entries and gaps, `nic.rto`, `packet.clock_tick`, small headroom, and an outage of 999 ms | No mark was contradicted, on loads that we rebuilt from the descriptions |
| `nic.base_rtt = "100ns"` | [Fixed](bugs/estimates-ignore-a-base-rtt-under-a-step.md). The slow run at full coverage was not tried |
| Random faults that are refused seed by seed | [Fixed before](bugs/fluid-engine-refuses-random-faults-only-after-some-runs.md) |
| Peaks from empty windows, the rate of a storage link, leads between estimates, the cost of failures, the requirements and folder of reruns, and the build of a sampled run | The code appears to have them all fixed. They were not run |
| A solo that never finishes | A failed message, a cycle of pauses and a stop are each a gap. It was read and not run |
| The figure ignores windows that are far off | The interval no longer narrows then. The figure is unchanged |
| Windows write to `/tmp`, and a wrong link in `docs/fluid.md` | Both are corrected, without a test |
| K22 | The measuring code is now part of a run's build. Fetching a run of another build was not tried |
| A condensed fluid run under the `ideal` schedule, the 26 bits of a step's number, and paths that contain `engine=` | Not tried |
