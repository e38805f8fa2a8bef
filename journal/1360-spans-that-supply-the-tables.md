# Spans that supply the tables

## The problem

More coverage closed no gap. At `--coverage 100%`, windows of a few milliseconds tiled the run, but each only corrected the fluid model's figures by a ratio. The tables stayed that model's, and every gap stayed open.
On `hall-512-scattered` under DCQCN, windows even moved the dense job's iteration away from the exact runs: 4,993 ms in the fluid model, 5,018 ms at 10%, and 4,927 to 4,946 ms with packets.

Spans must be independent, or more machines cannot help. So each starts from the fluid model's state, and its packets end elsewhere than the next span starts. The question was how to join them.

## Options

| Question | Option | Why, or why not |
|---|---|---|
| What does a span return? | Figures, as a window does | Percentiles, shares and critical paths do not add up, and there would be no tables or plots |
| | Its run folder | Twenty tables would each need a merge, and nothing would thin them for the whole run |
| | **Records, with slices added up for each connection** | Chosen. The leader is one more model for the recorder, so tables, thinning, checkpoints and the figures so far needed no new code |
| What is a span's part? | All that its packets do between two times | Where packets are 10% behind, a tenth of the load is in no span. Where they are ahead, it is in two |
| | **All that the fluid model does between those times** | Chosen. Every span can work that out alone, and goes on until its packets have done it |
| A transfer that crosses a hand-over | Hold it whole in one span | A checkpoint lasts 20 spans, and a long flow all of them |
| | **Add the lag that its packets had there** | Chosen. The lag is the missing bytes at the pace around the hand-over. The ranks of a checkpoint share one lag, since the largest of 500 sums of luck would be far too large |
| A job's iteration | Add its lags up | Ranks and stages lag differently, and the critical path can change |
| | **Run its programs again with the measured durations** | Chosen. It uses the ranks' own executor with a hook of three lines. Given a packet run's durations, it ends every operation at the same picosecond, which a test shows |
| A message fails, or a timeout outlasts five spans | Add the timeout to the lag | All later spans would have the other loads meet a job that is in fact stalled |
| | Let that span go on to the end | It would have no checkpoints, and joining would need rules for failures |
| | **Begin again with packets** | Chosen. It is exact, and the joining handles only successes. It cost the spans of 3 of the first half's 46 scenarios |

Only the operations are on the replay's time axis. Messages stay at their spans' times, or they would meet the wrong pauses and faults.

Any coverage over 50% is now full. With the second round and the solos, such a run already cost about as much as a packet run. The code that tiled a run with windows is gone.
A mixture of spans and fluid stretches for lower coverages was not built, so up to 50% the windows are as they were.

## What it costs

These are the link transmissions of all spans, over those of the exact run, with spans of 20 ms. The warm-up accounts for 1.05.

| | Transmissions |
|---|--:|
| The light halls | 1.03 to 1.53, and 1.18 in all |
| The heavy halls | 1.24 to 1.47 |
| `hall-512-scattered` under DCQCN | 1.36 |

We had expected 1.1 everywhere. A span goes on until its *slowest* transfer has caught up, and under lasting congestion some QP is always far less lucky than in the fluid model. Longer spans do not help: the heavy halls under DCQCN took 1.31 at 150 ms.
Leaving out the hosts that have caught up, or ending early and taking the last pieces' times from their pace, would save most of that. The second gives up "every packet". Neither was built.

## Known errors

- **Collisions at the fluid model's times.** In `hall-04` under DCQCN, the last all-to-all of one job meets another job's gradients in the fluid model, and misses them with packets by under a millisecond. Its span inherits the collision, and the bandwidth is 55% too low.
  `hall-41` has the same at every length of span. Only a second round, with the fluid model held to the measured durations, could mend that. It would double the cost.
- **A hand-over can choose another stable state.** In `hall-18` under NSCC, writes have a window of seven packets, and an ACK for every four. After a hand-over they keep a pattern of ACKs that is 25% slower, so the checkpoint is 20% too long. We first took that for a fault in the lags.
- The count of slices is about one too high for each ring that crosses a hand-over, because a slice that is partly sent counts in both spans.
