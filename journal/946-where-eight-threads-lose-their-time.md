# 946: Where eight threads lose their time

## The goal, which is missed

Eight threads should be 75% efficient on the slices of `hall-16k`. For the whole program they are 40 to 62%. [A patch](patches/946-timers.patch) timed the phases on an idle machine of 32 cores, under `dcqcn`.
These are seconds of the second of three runs, just after [journal 945](945-barriers-by-wall-time.md), and before the recorder kept totals in place.

| Slice | One thread | Eight | Efficiency | Loading | Steps | Work in steps | Recorder | The end |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `rings` | 18.0 | 4.8 | 47% | 0.71 | 3.04 | 18.4 | 0.19 | 0.51 |
| `gradients` | 18.9 | 5.1 | 47% | 0.51 | 3.00 | 20.8 | 0.31 | 1.06 |
| `alltoall` | 25.5 | 6.3 | 51% | 0.46 | 4.31 | 24.9 | 0.85 | 0.30 |
| `expert-rings` | 18.7 | 4.7 | 49% | 0.46 | 2.61 | 18.5 | 0.91 | 0.41 |
| `trees` | 95.9 | 19.2 | 62% | 0.50 | 10.33 | 76.5 | 7.36 | 0.34 |
| `research` | 17.7 | 3.9 | 57% | 0.38 | 2.57 | 18.2 | 0.51 | 0.22 |
| `checkpoint` | 19.6 | 4.6 | 54% | 0.39 | 3.84 | 20.5 | 0 | 0.15 |
| `quiet` | 22.0 | 6.9 | 40% | 0.37 | 6.16 | 35.8 | 0 | 0.11 |

Barriers and repartitioning take under 0.2 s in every row.

## What is left

I had expected waiting in the steps to be the main loss. But threads work for 67 to 93% of the steps' time.

- **Loading takes one core** for 0.4 to 0.7 s, of the 3 s that the goal allows. By a profile, most of it is `Experiment::new`, which runs once to check the scenario and again to build it. The search of paths between leaves is over half of that. Keeping the first build, or sharing the table, would save about 0.2 s.
- **The recorder and the end** take 0.7 to 1.4 s on most slices, and 7.7 s on `trees`. Nothing simulates meanwhile.
- **Work grows when racks are cut.** `quiet` works for 36 s in place of 22, since each packet changes cores at every hop. With so little traffic, only separate runs can use eight cores well.

A faster packet core will make the first two weigh more.

## What was tried

- **The search of paths** skips a link that leads back towards its start, where it had worked out that way's length. I did not time it by itself.
- **The tuner judged the first partitions**, which know nothing of the traffic, and then tried one thread. With barriers by wall time that trial took 0.5 to 0.8 s, in four of six runs of `alltoall` and one of six of `gradients`.
  It now waits for the first repartitioning if that is due, and a trial's barriers are as close in wall time as those of all threads. None of three runs of each then made the trial.
  `alltoall` took 6.5, 6.9 and 6.8 s against 8.9, 6.8 and 8.1, and `gradients` 5.6, 5.6 and 5.7 against 8.8, 5.4 and 5.5. That machine was slower, and its first run was disturbed, so this removes slow runs and does not move the usual one.

Nothing was changed in the partitioning or in the pool.
