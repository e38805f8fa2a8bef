# Metrics that cannot be diluted: the worst port, and the worst load

**The problem.** An outside review ran one 16-to-1 read on 2,048 hosts, and `paused_share` was 38.6%. It then added a load of 0.005% on
other leaves. The pauses were the same, but the figure fell to 0.189% and "under 1%" passed. The figure was a sum of time paused over a
sum of time in use, so every port that sent one packet added to the denominator. [Our own review](028-reviewing-the-verdict.md) had
guarded against a longer run and had not thought of more ports.

The same holds for any mean or percentile over the whole load. On `collectives`, "bus bandwidth over 4 GB/s" passed with a mean of
5.85 GB/s while one job had 3.78.

## The share of time paused

A figure that no addition can lower must be a maximum, and each of its terms must depend only on its own traffic. So the question
was what one port's time paused should be divided by. The first and last rows below were measured with the program. The other three were worked out
from the same runs' tables, and were never built into it. All figures are in percent, on seed 1.

| Definition | The read alone | With a trickle on other leaves | With a trickle on its leaf for 2 s | `incast`: `hpcc` | `pfc-only` | Kestrel: `hpcc` | `dcqcn` |
|---|--:|--:|--:|--:|--:|--:|--:|
| All used ports, over the average sender's span (the old one) | 38.6 | 0.189 | 0.179 | 6.29 | 47.9 | 0.263 | 2.59 |
| Only the paused ports, over the same span | 82.1 | 92.9 | 1.43 | 12.6 | 96.0 | 5.36 | 15.0 |
| The worst port, over the same span (the old `paused_share_max`) | 82.3 | 92.9 | 1.44 | 13.4 | 99.6 | 9.13 | 48.0 |
| The worst port, over its time paused or sending | 92.9 | 92.9 | 92.9 | 97.3 | 99.6 | 98.7 | 100 |
| **The worst port, over the time that its own messages last** | 82.5 | 82.5 | 82.5 | 26.0 | 96.7 | 71.4 | 98.0 |

The obvious cure was to use `paused_share_max`, but the third row shows that a long trickle dilutes that too. The fourth row cannot be
diluted and needs only two counters. However, it gives nearly 100% to every scheme that pauses at all, so it cannot tell HPCC from no
congestion control. We chose the last row, which does both jobs.

It needs to know which messages crossed a port. Under ECMP we trace the paths from the scenario, as `explain` does. With spraying a message
counts for every shortest path. A message counts without its unloaded round trip, so a trickle through the paused ports themselves
adds little: with one on all 2,048 hosts for ten times as long as the read, the figure is 82.3% (it was 0.0163%).

**What it costs.**

- The figure is strict. HPCC passed Kestrel's "under 1%" with 0.263% and now fails with 71.4%. We kept the limit, which now asks that
  no port be paused for more than 1% of its traffic's time. Of five schemes on seed 1, only `credit` meets it, with no pauses at all.
  `nscc` and `swift` have 94.7%. In the example of `docs/first-steps.md`, `hpcc` still passes and `dcqcn` still fails (41.4%, from 1.08%).
- The score used 1 − `paused_share`, under which 98% would now outweigh being 50 times faster. It now uses 1 − `paused_share` / 2. That is
  about the old exchange rate for a lone incast, where the old figure was half of the new one. The order on `incast` did not change.
- `paused_share_max` has become another name for the same figure.
- Measuring takes more passes over the messages. `explain` on one Kestrel run took 0.84 and 1.05 s of CPU time, against 0.50 and 0.63 s
  before, on a busy machine.

## The other metrics

Totals and peaks (drops, pause frames, queues, buffers) can only get worse with more traffic. Read times, bus bandwidth, collective time,
slowdown, throughput and fairness were all pooled. Each is now measured for every job, generated load and tag, and the metric is the
worst of those. Slowdown is also kept apart by size class, because a flow file often has one tag for everything.

We found two further ways to hide a failure on the way. A job was left out altogether if another job ran the same collective at a larger size.
And the incasts of a flow file had no fairness if the scenario had any read.

`crates/cli/tests/cli/dilution.rs` goes through the list of all metrics. It adds seven kinds of unrelated traffic to a congested scenario,
under ECMP and under spraying, and fails if any metric improves by 1% or is not measured there. On the same scenarios under ECMP, 11 of the 23
metrics of 9a084fb improved by more than that.

We could have kept the means and judged only requirements by the worst job. But the ranking, tuning and sweeps would then have gone on
using a figure that can be diluted, and one name would have meant two things.

**What it costs.** The worst of 12 jobs is lower than their mean: on Kestrel, `dcqcn` has 1.35 GB/s instead of 1.53, and `hpcc` 1.57
instead of 1.76. A load that is slow by nature, such as a job with a tiny buffer, now sets the figure. That can turn a pass into a failure
but never the reverse, and the verdict names the load. It can also hide from the score how schemes differ on the other loads. For
both reasons, a requirement can name one load by its tag, and schemes are then compared on that load as well.
Within a flow file, messages of one tag and one size class are still pooled, because nothing says that they are unrelated.

## What an independent test found afterwards

The claim above, that the chosen figure cannot be diluted, was wrong, and so was the last sentence. Our test added only traffic that avoided the
paused ports, or that was too light to matter. An independent test found three ways to turn a failure into a pass.

**Traffic from the same hosts still diluted `paused_share`.** A port's time in use was a sum over all its messages, so later messages from the
paused hosts, to other receivers, added to the denominator. A figure is only safe if no term of its maximum depends on other traffic. So the
share is now taken for each pair of an operation (a read, an iteration or another message) and a port on its paths: the port's time paused
during the operation, over the operation's duration. Added traffic then only adds candidates. All figures are in percent, on seed 1.

| Scenario | The worst port, over its time in use | **The worst operation** |
|---|--:|--:|
| An 8-to-1 read of 0.7 ms | 47.5 | 30.5 |
| The same, with later traffic from its servers (three kinds) | 0.2 to 0.5 | 30.5 |
| The 16-to-1 read above, alone and with a trickle | 82.5 | 82.3 |
| `incast`: `hpcc`, `dcqcn`, `pfc-only` | 26.0, 95.6, 96.7 | 11.6, 95.5, 96.6 |
| Kestrel: `hpcc`, `nscc`, `dcqcn` | 71.4, 94.7, 98.0 | 96.2, 97.2, 100 |

One brief pause can cover the whole life of a tiny message, which would then read 100%. So an operation that meets a pause is measured over at least
1 ms from its start. We lengthen the interval and not just the denominator, because otherwise a port that is paused half the time under a stream
of small messages would read nearly zero. The 1 ms is a judgement, and we measured no other value: with it, "under 1%" allows 10 µs of pauses around
a small message. It is why the first row reads lower than before.

The price is in the last row. On Kestrel, even HPCC holds up some operation for nearly all of its duration, so the four schemes that we ran (`powertcp` has
96.4%) all lie within four points, and the figure hardly helps to rank them. It still tells them from a scheme that does not pause, and the table has the total
time paused. We preferred a figure that cannot pass wrongly to one that ranks finely. `docs/kestrel.md` was not remade, because its 65 runs take too long, and it says which definition it has.

Memory stays flat because operations and pauses are sorted on disk, and the pauses of only some ports are held at a time.

**A job that died passed `bus_bandwidth`.** Two of its ten iterations never finished, and counted as zero, so the mean was still 9.36 GB/s. Medians,
the p99 of many samples, throughput, fairness and `victim_share` had the same fault. Now anything that never finishes gives its part of the load the worst
possible figure for each of them, and the verdict says how many never finished. The cost is that these metrics no longer tell a scheme that lost one message
from one that lost all. `undelivered` does, and the ranking uses it whenever any scheme loses a message.

**Untagged flows diluted each other.** HPCC's flow files have no tags. Flows between other hosts took `slowdown_p99` from 7.8 to 1.0, and `throughput` from 12 to
90 Gb/s. Something does say that flows are unrelated, namely that they share no host. Each connected component of the hosts that communicate under one tag is now
measured on its own, and both figures stay as they were. We did not join components that share a link, because easy flows that merely cross the same spine would
then dilute again. A connected workload has one component, so its figures do not change. A permutation has one for each cycle, and now gets the figures of its worst cycle.
Easy flows that have the same tag as congested ones and share hosts with them are still pooled with them.
