# A thousand workers with long runs

## The problem

A thousand workers had been tried only with runs of a few milliseconds. Those take no checkpoints, report no pace and never move.
The sweeps on up to 256 machines were from before [runs that move](1220-runs-that-move.md), when a run took its first checkpoint after 120 s, and so most took none.

We measured what one run's checkpoints hold, on one thread. The log of a run that is not condensed is not compressed, and every checkpoint needs all of it.

| Packet run, `dcqcn` | After 11 s | 22 s | 33 s |
|---|--:|--:|--:|
| `kestrel-pinned` | 24 MB | 51 MB | 72 MB |
| `llama-slice` | 12 MB | 72 MB | 107 MB |
| `hall-512` | 8 MB | 11 MB | |

So 1,000 workers would send their servers about 5 GB a second, in two copies, and keep 100 GB there. Three servers can take perhaps a twentieth of that. Reading the code with that in mind showed four limits.

| Limit | What would happen |
|---|---|
| A server took every checkpoint at once | Its link, disk and memory would fill, and heartbeats share those |
| The thread that writes a run's log also uploaded its checkpoints, and its queue holds eight batches | The simulation would wait for the servers, for up to a quarter of its time. A server that was cut off cost 2 to 5 s at each checkpoint |
| A move's cost was the time of the last upload, which sends only what is new, and was nothing before the first | At the end of a sweep, hundreds of runs would move at once, each with 100 MB. Heirs that waited in vain would begin again |
| For each run that could gain by a move, a server added up all workers' cores | A million steps under its lock for each idle worker's request |

## The options

| Option | Judgement |
|---|---|
| Compress the log | It takes a whole core at this rate, and would gain a factor of a few where a hundred is needed |
| Keep checkpoints on other workers | It scales, but workers would have to listen, serve and outlast each other. It is the way on if large sweeps must keep the bound of 20 s |
| Refuse a checkpoint when busy, and wait for the next | The runs of a small cluster begin together, so they would collide at each 10 s, and lose more than 20 s |
| **Upload in the background, and let a server take three at a time** | Chosen. A small cluster keeps its bound, and a large one loses only checkpoints that it could never have stored |

A run that has four times as much unsaved work as those that are uploading does not wait for them, so a sweep cannot starve a run of hours. A run that has stopped goes before all.
A move now costs the bytes that the servers lack, twice, and all the bytes once more, at the rate of the run's last upload. At most 12 runs move at once.

## The questions for many machines

These were written before any machine was borrowed. Loopback cannot answer them, since a thousand runs need a thousand cores, and no server there has a link of its own.

1. Does a sweep of Kestrel on about 1,000 machines of one core keep 70% of their summed speed, while its checkpoints saturate three servers?
2. Does it also when a fifth of the workers is cut off and a server loses its power, and are all results there, and the same?
3. On idle cores, is a verdict on uneven workers within 1.25 times the best, and at most 1.3 times as long if a fifth of the workers and a server are killed?
4. If full coverage can use helpers by then, what share of their summed speed does its verdict get?
