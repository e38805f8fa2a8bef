# 945: Barriers by wall time

## The problem

A run can be stopped only at a barrier. So a large fabric had [several in each epoch](bugs/large-run-stops-only-after-its-epoch.md), as many as it would need if every host sent at line rate.
On `hall-16k` they were 5 µs apart, which makes a million in a run, although most of its epochs take milliseconds. Each visits every node that has run, and cuts the windows short.

## The options

| Option | Why not, or why |
|---|---|
| A longer fixed interval | A stop would take ten times as long while the fabric is busy |
| Choose each interval from the work of the last | A collective that begins in a quiet epoch makes that epoch a thousand times as costly, so a stop is late exactly then |
| Check the invariants only once an epoch | An earlier study found that this gains less |
| **A horizon that recedes** | It needs no prediction |

Only the last was built. The nodes run towards a horizon that stays one old interval ahead of the next event. It stops receding at the end of the epoch, or after 0.5 s divided by the run's threads.
A stop therefore comes at most that much later than before. The invariants are still checked at every barrier, and every epoch in which anything happens still has one.

## What could have depended on it

- **A refusal for the pause bound** ended a run at the next barrier. It now does so at the end of the epoch, and a checkpoint remembers the overrun. Refused runs of such fabrics have new digests.
- **A stop rule** ends a run at a barrier, so a run that has one keeps the fixed interval.
- **Calls of `on_progress`** are counted by cheap reruns, as epochs. They now come only at the first barrier and at the ends of epochs. By my reading, that also mends those reruns on large fabrics, which were given too few barriers.
- **A sampled run's window** counts its barriers to limit the test of cycles. It now counts them by the epoch.

Processes, machines and the copies that test cycles keep the fixed interval.

## Measurements

These are seconds for the whole example `simulate` under `dcqcn`, on an idle machine of 32 cores, in turn. Eight runs on one thread shared it, or two on eight threads. The eight slices kept their digests.
The second build also has the change to the search of paths that [journal 946](946-where-eight-threads-lose-their-time.md) describes, which saves at most 0.2 s.

| Slice | One thread, before | After | Eight threads, before | After |
|---|---|---|---|---|
| `rings` | 25.0, 20.7 | 18.5, 18.0 | 4.9, 4.7, 4.8 | 4.5, 4.8, 4.3 |
| `gradients` | 25.5, 22.9 | 21.6, 18.9 | 5.2, 5.0, 4.9 | 5.1, 5.1, 4.5 |
| `alltoall` | 33.1, 28.0 | 26.9, 25.5 | 6.4, 5.9, 6.3 | 6.2, 6.3, 5.8 |
| `expert-rings` | 24.5, 19.1 | 18.6, 18.7 | 5.1, 4.8, 4.9 | 4.6, 4.7, 4.3 |
| `trees` | 106.6, 101.2 | 98.3, 95.9 | 20.4, 18.9, 18.2 | 21.1, 19.2, 18.6 |
| `research` | 22.2, 19.5 | 17.9, 17.7 | 4.4, 4.1, 4.4 | 3.8, 3.8, 3.8 |
| `checkpoint` | 25.3, 23.9 | 22.2, 19.6 | 7.2, 6.5, 5.9 | 5.4, 4.5, 4.8 |
| `quiet` | 26.5, 24.2 | 23.2, 22.0 | 8.2, 7.9, 7.8 | 7.4, 6.9, 7.2 |

The very first run was slow on every slice, so the second is the fairer one. By that, one thread gains 2 to 18%. By their medians eight gain up to a quarter, while `gradients` and `trees` lose 2%. `quiet` has 800 barriers in place of 16,000.

## The hosts' lookahead

A PFC frame bypasses the pipelines, so a link from a host has a longer lookahead until that host can send one. Any fault ended that, although only one that strikes a host or its link can make it pause.
Now only those count. The earlier study measured 6% after a fault, with the same digest. The slices end before their fault, so I did not measure it again.

## The end of a stopped run

A run that `until` stops made every unsent slice of NCCL's only to count it, which took about 20 s of `expert-rings`. It now counts a connection's slices at once, and the nodes' whole end takes 0.1 s on eight threads.
Both builds above have that change.
