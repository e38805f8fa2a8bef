# Expected failures of the estimates

## The problem

Journals [600](600-making-estimates-right.md) and [721](721-campaigns-and-leads-of-the-estimates.md) list estimates that are far off under an unsure mark. An interval without an end holds anything, so no test told whether they got better.

## Decision

`far_off.rs` in the tests of `fabric-sampled` has 31 cases, each with a scenario that `fabric-bench run` takes. The claim is that an engine's interval is finite, and holds three packet runs whose switches differ by 1 ns.
Each case lists the engines for which that is false, and fails if the list is wrong either way. A crash fails it too, which `should_panic` would hide.

| Cases | Today |
|--:|---|
| 22 | The claim is false under both engines |
| 3 | It is false only for the sampled engine, whose interval is narrower. All are jobs under HPCC or its variant with PINT |
| 6 | It is true, although the figure may be far off. Four have an interval that allows for a timeout, and two are peaks |

One packet run would be too few. The interval of repeated reads under HPCC holds one run at 104 µs, and misses another at 109 µs. After a flap, one run takes 4.3 s and the other two 7.6 ms.

Three scenarios were rebuilt from their descriptions, so their figures differ from those of the journals: CNPs behind strict data, go-back-N with longer queues, and TIMELY.
The cases of [journal 720](720-luck-in-marks.md) are not repeated, because `contradictions.rs` already tests that their intervals hold.
