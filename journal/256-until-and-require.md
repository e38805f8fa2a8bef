# Stopping at a time, and a gate for CI

**Problem.** ns-3's users give flows of 1 TB and a stop time, and we had to simulate every byte. A failed requirement exited with 0.

**`until` is a setting, and not a stop rule.** The engine's stop rules act at barriers, which are up to 100 µs apart, and only in the packet engine. A setting is in the
resolved scenario, so checkpoints, clusters, sweeps and exports that repeat a run all get it with no further code. The last barrier is moved to the exact time.
The sampled engine budgets for what the links can carry until then, since a budget for the whole load would leave a short run almost no windows.

**A stopped run is not ranked.** Its slowest reads are the ones that are missing, so its tails would flatter it. For the same reason the gate needs a result on every seed:
a scheme whose slow seeds were stopped would otherwise pass on its quick ones.

**Exit codes.** A run that stops where it was asked to exits with 0. Under `--require`, a rival's deadlock does not give 3, because it is a result. A gate with no
requirements is bad input, since a deleted table would otherwise open it for good.
