# Gaps: what an estimate does not show

## The problem

Packets contradicted 9.0% of the fluid engine's sure marks and 2.5% of the sampled engine's, on 300 small scenarios with drawn settings and faults.
The fluid model accepted every setting that nobody had refused, and the intervals had been fitted to scenarios that vary few settings. What no window had seen was taken not to happen.

## Options

| Option | Why, or why not |
|---|---|
| Widen the intervals again | The errors were factors of 100 to 1,500, where a timeout was missed. No width covers those and stays useful |
| Refuse what is not modelled | A search or a sweep would lose the figures that rank its candidates, and the halls have a failed link |
| Model everything | Whether a fault takes a last packet is luck, so even an exact model would differ from the packet run |
| **List the gaps of each run, and take the ends off the intervals that they can move** | Chosen. The model also took over the packet model's rules wherever a rule, and not luck, decides |

## How gaps are found

`sampled/gaps/` takes the settings apart in patterns without `..`, so a new setting does not compile until it is classed. Faults and a plug-in's handlers are matched in the same way.

A gap must be ruled out, and is not merely looked for. Some are ruled out by a proof: the worst case of headroom on every port, or routes without a valley.
Others are ruled out by the upper end of a fluid interval, as when four times the deepest queue and a step's arrivals stay under a limit. That is evidence and no proof.

The gaps are stored in the summary, because they need the fluid model's state. `measure` applies them, so a fluid and a sampled run share one rule.

A failed link between switches does not leave times unbounded, since that would make every verdict on a hall unsure. Each change can stall traffic for `routing.reconvergence`, `watchdog.bound` and one timeout.
With the 4 ms timeout of `hall-16k` that is 30 ms, in an iteration of seconds.

## Results

Each scenario has about 32 hosts and three packet runs. Every metric gets a limit 20% above and 20% below their range, and the sampled runs have 10% coverage.

| Scenarios | Rules | Fluid: contradicted | Unsure | Sampled: contradicted | Unsure |
|---|---|--:|--:|--:|--:|
| 1 to 300 | Before | 63 of 700 | 90% | 117 of 4,662 | 36% |
| 1 to 300 | The first gaps | 5 of 471 | 94% | 10 of 3,045 | 58% |
| 1001 to 1500, held out | After studying 1 to 1000 | 0 of 712 | 94% | 0 of 5,480 | 54% |
| 1 to 200, with default settings and no faults | The same | 0 of 295 | 94% | 0 of 2,738 | 47.5% |

On the held-out scenarios, 19 of 7,918 sampled intervals still missed the packets' range, so a limit nearer than 20% can get a wrong mark.
An outside trial then had contradictions in 4 of 282 further scenarios, and found eleven cases in all. Ten are now gaps or have lost their lower bounds, and [one is open](bugs/sampled-run-is-sure-of-drops-that-packets-do-not-have.md). The table was not measured again after those changes, which make more marks unsure.

The default scenarios of `validate fluid` had one contradicted mark before those changes, a drop in a run that was sampled as if large. They were not run again either.

## The cost on `llama-70b`

At first all three marks became unsure. The fluid model counts its headroom with the shared pool, so the pool seemed to have no room for CNPs. But a dynamic threshold always leaves a part of the pool free, and the rule now uses that.
The tail also kept the whole fluid interval, although a solo had tested most of it. Those unsure marks bought more windows, and took the run from 24.8 s to 31.7 s on 32 idle cores.

| | Marks | Coverage | CPU time on a busy machine, one run |
|---|---|--:|--:|
| Before | 3 pass | 6.2% | 391 s |
| The first gaps | 3 unsure | 9.1% | 495 s |
| With those two rules | 3 pass | 6.1% | 392 s |

`hall-16k` was not run. It has a failed link, so its mark on time paused is now unsure in a lossless fabric.

## Wrong guesses

- We took the sum of a switch's queues for a better figure everywhere. In an all-to-all of 64 hosts it adds up the bursts of the NICs' turns, and gives 8 MB for 57 kB.
- A slow receiver that was shared in proportion to its queues still starved a priority, and so did one that served the oldest bytes first. Bytes that had been passed on early kept their share from step to step.
