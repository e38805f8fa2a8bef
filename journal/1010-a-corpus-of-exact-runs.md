# A corpus of exact runs, and the baseline of the estimates

## The problem

The intervals of estimates rest on factors that were fitted by hand, and on rules about what could happen. To measure them instead, we need exact runs of halls.
`validate fluid` makes its packet runs each time, so its halls have only 160 GPUs, one kind of fault and a timeout of 4 ms.

[The corpus](../validation/halls/README.md) has 40 halls of 128 to 1,024 GPUs, each under two schemes, with three packet runs that are 1 ns apart. Each half has each scheme ten times.

## Choices

| Question | Choice | Why |
|---|---|---|
| A script, or the command? | `validate corpus`, which shares its runs, errors and tables with `validate fluid` | No flag samples a small run as a very large one is, and that is the mode in which 16,384 GPUs run. A script was not built |
| Draw the halls each time? | No, the files are committed | A change to the generator must not orphan hours of runs |
| Draw each trait freely? | The main ones are dealt from a shuffled deck | Twenty free draws would leave some fabrics and faults out of a half |
| Judge one run at two limits? | No, each figure has one limit on a drawn side, and the run is given it | Requirements choose the windows, and an unsure one gets more |
| The default coverage? | 10% | Every hall is under 2.5 billion transmissions, so by default its sampled run would be exact |

## What it cost, and what was cut

The 240 packet runs have 22.5 billion transmissions. They took 9,200 core-seconds on an overloaded machine, including a few runs that were killed. The 213 estimates took 2,300.

The halls are lighter than we wanted. The first draw sent 120 GB and 2 GB more for each server, and trials of it took 265 and 340 ns a transmission. We cut that to 55%.
The runs then got five cores where we had counted on ten, so all but the three largest halls of each half were cut again, most of them by about half. No estimate of these files had been made by then.
The trials had estimated four halls of the first draw, all of the first half, to learn their cost.

Halls now send 40 to 207 GB in 160 ms or more. The two large jobs of a realistic hall of 512 GPUs send 8,700 GB over the network in 4.8 s. **So the corpus says little about congestion that lasts for hundreds of milliseconds,** which the hall of 16,384 GPUs has.
No hall has a solo either. `GIGABYTES` in `corpus/halls.rs` sets the sizes, and heavier sets should be drawn once packets are faster.

The runs were made by two builds that differ from 2044e8eb only in the `validate` command and its crate, so the tables name that commit. One digest was checked with `fabric-bench run`.

## What the first half holds

Of its 40 scenarios, 10 have pauses, 15 have drops and 10 have trims. **None meets NCCL's timeout of 4.3 s,** although half keep it, and none has an undelivered message.
Its links are idle for most of the time, so a fault at a drawn time seldom takes a collective's last packet. The corpus therefore cannot show that an engine finds such a stall.

The reads of `hall-03` have a tail of 2 s, probably because its hottest client asks for more than its link to the storage network carries.

| Largest over least of the three packet runs | Median | Nine in ten | Worst |
|---|--:|--:|--:|
| Iteration time | 0.04% | 0.4% | 11% |
| Bus bandwidth | 1.5% | 6.1% | 30% |
| Read p99 | 2.3% | 14% | 49% |

## The baseline

These are the engines of 2044e8eb, and nothing was tuned. The second half was looked at only for these totals.

The fluid engine refuses 9 of the 80 scenarios, which we had not foreseen. Eight have bit errors (halls 10, 17, 38 and 39). The other is `hall-16` under `trimmed`, a rail-only fabric that it does not take for a Clos.
They stay in the corpus and are left out below, which leaves 35 and 36 scenarios. Each cell has the first half and then the second.

| | Goal | Fluid | Sampled | Sampled as if large |
|---|--:|--:|--:|--:|
| Marks decided on iterations, bandwidths and tails, of 195 and 200 | 90% | 13%, 12% | 23%, 20% | 21%, 19% |
| Error in nine figures of ten: iteration time | 2% | 0.9%, 0.6% | 0.9%, 0.6% | 0.7%, 0.6% |
| Bus bandwidth | 10% | 8.4%, 9.1% | 8.5%, 9.1% | 10.7%, 11.2% |
| Read p99 | 10% | 44%, 24% | 26%, 27% | 24%, 36% |
| Checkpoint | | 6.6%, 9.4% | 6.6%, 9.4% | 6.2%, 12% |
| Worst error: iteration time | | −2.4%, +2.6% | +2.5%, +2.6% | −2.3%, −2.3% |
| Bus bandwidth | | +65%, −23% | +64%, −22% | +174%, +26% |
| Read p99 | | −99.8%, +112% | −99.8%, +80% | −99.8%, +65% |
| Checkpoint | | −28%, −82% | −28%, −82% | −29%, −84% |
| Time paused, in points | | −4, −1 | +20, 0 | −5, +99 |
| Intervals of those 195 and 200 that miss the packets' range | | 0, 0 | 0, 2 | 0, 0 |
| Those without an upper end | | 100, 101 | 99, 101 | 99, 101 |
| Contradicted marks, of any figure | 0 | 0, 0 | 0, 0 | 0, 0 |
| Unsure marks on deadlocks | | 28, 28 | 20, 19 | 20, 19 |
| Unsure marks on deliveries | | 12, 9 | 12, 9 | 12, 9 |
| Share of the traffic in windows | | | 15%, 15% | 12%, 13% |

- The intervals hold because half of them have no upper end. Iterations are within 3%, and yet 59% and 67% of their sampled marks are unsure at 5%.
- Windows hardly improve the figures. Read tails miss their goal under every engine.
- The goal counts halls, and these errors count figures. A hall has up to two iterations and two bandwidths, so the goal is somewhat stricter.
- The read p99 that is 99.8% too low is that of `hall-01` under `sprayed`, which has a failed link. All three packet runs give 30 ms. We did not trace it.
