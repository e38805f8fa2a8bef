# Costs, and the time left of estimates

## The problem

`describe`, the order of runs and the time left each had costs of their own, which were fitted before [joined units](1200-joined-units.md). `describe` gave a sampled run of `hall-16k` 70 minutes on one core, about twice the truth.
On `hall-512` and its scattered form, the time left of a fluid run was up to 2.5 times too long at 70 to 80% of the run. The goal is a factor of 1.5, from a tenth of a run on.

## The method

A temporary line in the pass printed each tag's acknowledged payload about once a second, and a script added the process's CPU time. For `hall-16k` that time is the pass's cores, added up over a run on the borrowed machine. All other runs had one thread on a machine with six times more work than cores, where equal work takes up to twice as long.

Fits of single runs named one cost that the model lacked: **the slices inside servers of collectives that also cross the network**. They took 0.2 to 1.2 µs each. One set of weights was then fitted to the time left of all halls, `llama-70b` and `moe-slice`, so no row of the table is held out except `mix-4096` and Kestrel.

| Part | Cost, in steps of one link |
|---|--:|
| A link of a route, for one step | 1, which is 350 ns |
| The same for the first link of a joined all-to-all | 4.8 more |
| A slice inside a domain | 0.8 |
| A rank's part in a collective | 15 |

The whole takes 1.3 times as long with telemetry, and more in proportion on routes of over three links. Those two factors were read off the totals. A message that belongs to no collective counts as a call, which no trace has checked.
A window takes 170 ns for each unit of its work: the hall's took 112 to 153 ns, and those of three smaller runs 117 to 196 ns.

`sampled/cost.rs` now has the one cost that `describe`, the order of runs and the pool use.

## The time left of the pass

Each cell is the estimate over the truth, from the traces and the new weights. The program's own bound by the transmissions left is not in them.

| Run | 10% | 30% | 50% | 70% | 80% | 90% |
|---|--:|--:|--:|--:|--:|--:|
| `hall-16k`, `dcqcn` | 0.89 | 1.05 | 0.93 | 1.16 | 1.00 | 1.07 |
| `hpcc` | 1.14 | 1.10 | 0.93 | 0.77 | 0.79 | 0.56 |
| `sprayed` | 0.73 | 0.90 | 0.93 | 1.22 | 1.31 | 1.16 |
| `trimmed` | 0.93 | 0.99 | 0.90 | 0.92 | 0.94 | 0.60 |
| `hall-512`, the four schemes | 0.81 to 1.15 | 1.27 to 1.59 | 0.80 to 1.08 | 1.18 to 1.42 | 0.92 to 1.81 | 0.85 to 1.31 |
| `hall-512-scattered`, the same | 0.53 to 1.32 | 1.15 to 1.50 | 0.79 to 1.31 | 1.28 to 1.54 | 1.43 to 1.83 | 0.94 to 1.22 |
| `llama-70b` | 0.91 | 1.01 | 1.33 | 1.30 | 1.22 | 1.10 |
| `moe-slice` | 1.74 | 1.80 | 1.38 | 1.37 | 1.51 | 1.54 |
| `mix-4096`, `trim`, its first 500 s | 0.98 | 0.97 | 0.91 | 0.92 | 0.93 | 0.83 |
| `mix-4096`, `ar`, its first 300 s | 0.32 | 0.45 | 0.58 | 0.63 | 0.67 | 0.68 |
| `kestrel-pinned` | 1.17 | 2.96 | 5.92 | 4.14 | 3.89 | 3.72 |

**The goal is met for `hall-16k` up to 80% of its pass, nearly for the other halls, and not for congested runs.** [Journal 1344](1344-where-the-time-goes-now.md) has what the command showed for all twelve runs.

## What stands in the way

The census cannot know congestion. `kestrel-pinned` spends its time on its first phase, in which queues are deep, and `mix-4096` under DCQCN on bundles that have ended. A run could count its own visits of QPs by tag, and expect the rest of each tag to cost the same. That was not built.
