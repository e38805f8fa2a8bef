# Calibration

**Problem.** Operators accept a cluster on nccl-tests and perftest, and nothing could read those.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is fitted against? | Packet runs of each size | A closed form. It would fit another model than the one that gives verdicts |
| How? | A pattern search on a logarithmic grid, for the mean absolute logarithm of the error | Gradients, since the time jumps where the tuner changes protocol. Squares, since real logs have stray rows |
| What is determined? | A parameter whose doubling moves some time by 8%, after the effects of the earlier ones are projected out | Fitting all. The start and the steps of a collective add up, and would be split at random |
| Is the network's efficiency fitted? | No, it is reported | `packet.gap` also charges ACKs, and so favours schemes with few. `nic.slow_receivers` makes pauses. It needs a setting of its own in both engines |

**Results**, as the mean error on the sizes that were held out:

| Log | Before | After | Fitted |
|---|---|---|---|
| 8 MI300X in one server | 44.0% | 7.0% | A start of 32.8 µs, and 2,522 Gb/s between GPUs |
| 2 × 8 H100 (A3 Mega), at 200 Gb/s | 64.2% | 30.4% | A start of 114 µs |
| 2 × 8 H100 with unknown NICs, at 400 Gb/s | 60.3% | 41.4% | A start of 40.7 µs |

The last two are misses. On the second, the model is 70% too fast at 16 MiB and 73% too slow at 8 GiB. The log's 339 GB/s needs an algorithm that sends less over the network than a ring.
The test of perftest and `ethtool` uses made-up logs with known answers. No public log of those was fitted.
