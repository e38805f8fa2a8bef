# The cost of bit errors

## The problem

Four iterations at a bit error rate of 10⁻⁷ gave 290 GPU-hours a year, and a hundred gave 6,093.
The cost is that of rare timeouts of 4.3 s, which a short run seldom meets.

## Options for the cost

Only the last was built.

| Option | Why, or why not |
|---|---|
| Run until there are enough timeouts | That takes for ever at low rates |
| Rerun at a higher rate, and scale | Go-back-N changes the traffic at such rates, and a few iterations still give few timeouts |
| **Calculate the expected timeouts from the job's collectives** | Chosen. It needs no further run |

The run's own timeouts are taken out first. Otherwise a short run that happens to meet one is far too expensive, as in the third row below.

## Against long runs

The scenario is `scenarios/failures.toml` under DCQCN, with one link at 10⁻⁷. Each figure is a job's time over that of its control.
The short run has 6 iterations. The long runs have 100 on each of 4 seeds, and their timeouts are in brackets.

| Case | Short run as it went | Short run as priced | Long runs |
|---|--:|--:|--:|
| As shipped | 1.05 | 47 | 53 (7) |
| 2 QPs for each connection | 1.02 | 79 | 67 (9) |
| 4 QPs | 1,458 | 143 | 188 (26) |
| 4 QPs, split data | 1.02 | 130 | 91 (12) |
| Ring, simple protocol | 1.04 | 28 | 8.7 (1) |
| Tree | 1.15 | 70 | 120 (17) |
| Tree, on 16 seeds | 1.15 | 70 | 75 (42) |
| Two pipeline stages | 343 | 258 | 218 (42) |
| Full sharding | 1.02 | 376 | 428 (41) |
| Experts | 461 | 2,184 | 2,005 (290) |
| A link between switches | 1.02 | 10.7 | 15.9 (2) |
| Selective repeat | 1.005 | 1.004 | 1.001 |
| A timeout of 1 ms | 1.051 | 1.064 | 1.045 |

The first case now costs 6,013 GPU-hours from four iterations. The factor of 120 in journal 353 rested on one seed's few timeouts.

One guess was wrong. The experts were first priced at 4,354, because each rank's connection counted alone.
Ranks that send through one relay share its QPs, and reveal each other's losses.
