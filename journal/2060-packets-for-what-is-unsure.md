# Packets for what is unsure

## The problem

`run llama-70b --engine sampled` took 154 s on 32 cores, of which the estimate took 22. The rest was [the packet run that replaces it](1381-going-on-until-it-is-known.md). The goal was 40 s, with no mark less sure.
The plan was to stop that packet run once every unsure mark is certain.

## What is unsure now

Each run had one thread and `max_exact_work = 0`. The seconds are CPU time.

| Run | Pass | Windows | Unsure at the end | Why |
|---|--:|--:|---|---|
| `llama-70b` | 64 s | 187 s | Read p99, 4.3 to 12.9 ms for a limit of 11 | Luck decides which reads meet pauses of 4.3 ms |
| | | | The iteration, 2.84 to 3.31 s for a limit of 3.3 | The measured width, since [the narrow ones went](1731-no-narrow-widths.md) |
| `hall-512`, `dcqcn` | 60 s | 179 s | The cache's share of time paused, 0 to 1 | Ports can be paused at times that had no packets |
| `hall-512-scattered`, `hpcc` | 98 s | 269 s | The same, and an iteration | The same, and the width |
| `hall-512-scattered`, `trimmed` | 31 s | 204 s | Nothing | |

## Stopping early gains nothing

All these marks turn out to be near a pass, and a pass is certain only when its load has ended. The fluid pass of `llama-70b` shows how much traffic comes before that.

| Certain when | Simulated time | Share of the link transmissions |
|---|--:|--:|
| The 127th of 128 reads has ended, which fixes their p99 | 2.96 s | 87% |
| The iteration has ended | 3.04 s | 98% |

**So a stop would save 2% of the packets, or 13% if only the reads were unsure.** A share of time paused is that of the worst transfer, so it too is open until its load ends.
A miss can be certain early. But the run's other unsure marks would then stay unsure, where packets now decide them, and the folder would need to hold both an estimate and a part of a packet run. It was not built.

No shorter packet run is as exact, because a later start inherits the fluid model's rates and phases.

**The goal is out of reach with these marks.** The packet run took about 1,450 core-seconds at its pace over the first 28%, on five threads while the machine had cores for them. That is 45 s on 32 cores that never wait.

## What was built

The windows of such a run are wasted, and the pass often shows that. So after the pass, the run works out its intervals as if windows agreed exactly with the fluid model, and had answered every gap that they can.
If it would still go on with packets, or has inputs that were never validated, it does so at once. It keeps its windows if they may show a miss, which lets an estimate stand: drops, or the exact times of a few reads.

The choice follows from the pass alone, so it depends on no threads, checkpoint or cluster. What is stored is the same packet run as before, which holds for any later requirements.

`llama-70b` and `hall-512` under `dcqcn` now skip their later windows, and `hall-512` under `trimmed` keeps its estimate. Only the solos and the random windows that have begun beside the pass are still lost.
In the table that is up to 187 and 179 s of CPU time, or about an eighth of either job. On 32 cores `llama-70b` can gain no more than the 10 s by which its estimate outlasted its pass. That was not timed.

## What it costs

Windows can move a figure, and the allowance for luck moves with it. So a run that they would just have made sure may now get packets.
A small scenario of reads, a ring and background traffic had three schemes, two seeds and five metrics. Each limit lay just beyond the end of the sampled interval.

| The limit is beyond the interval by | Runs that went on with packets |
|---|--:|
| 0.2% | 3 of 30, all for a median read |
| 5% | 0 of 30 |
| 15% | 0 of 30 |

Those runs take longer, and their figures are exact.

## What stands in the way

- The reads of `llama-70b` are unsure by one allowance, which is the longest pause of the whole run. Its packet run could go only if that were narrowed for each load, and validated.
- Of the 740 ms of communication on its critical path, 556 are inside servers, where both engines do the same. The width counts those as the network's. Without them the iteration would be sure, but the widths must then be measured again.
- A requirement on time paused is unsure in any run whose ports may pause, so every such hall of this size gets packets.
