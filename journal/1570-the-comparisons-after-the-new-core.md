# The comparisons, after the new packet core

## The question

The packet core was replaced after 8e71031c. Do the comparisons with hardware, with other simulators and with published jobs still hold? All were repeated with a release build of d2cb7c9f.
A later development build then printed the same tables for hardware, HPCC's ns-3, SimAI and uet-htsim's modes `trim` and `pfc`, and the same time for DeepSeek-V3.

## The result

No figure crossed its tolerance, in either direction. Only runs with random ECN marks moved, because each port of a switch now has its own random numbers. The pages of the three simulators still had the figures of 8e71031c, and were renewed.

| Comparison | 8e71031c | d2cb7c9f | What moved |
|---|---|---|---|
| Hardware, gates and guides | 61 of 61, 37 of 42 | The same | Case 5 marks 4,045 packets where 4,168 are expected, and marked 4,183; 190 are allowed. Case 15 still misses, with 131 ms in place of 105, against 447 |
| HPCC's ns-3 | 195 of 196 | The same, with the same miss | Only `dcqcn`. The last finish of `fair-4` is 1.3% late and was 0.2% early. That of `fat320-websearch-30` is 1.5% early and was 0.5%. `incast-16` came nearer |
| uet-htsim, `trim` | 114 of 114 | The same | The largest difference grew from 2.3% to 3.0%. The mean difference is 0.29%, and was 0.30% |
| uet-htsim, `pfc`, `deep` and `pfc-ecmp` | 135, 135 and 37 of 54 | The same | The page's checks with `rccc` and with thirty seeds gave its figures again |
| SimAI, up to 16 MiB and above | 26 of 26, 11 of 13 | The same | The all-to-all of 16 MiB over 16 GPUs went from 16% too fast to 16% too slow. Rings of 256 MiB over 64 GPUs are 12% too fast, and were 11% |
| DeepEP, ten figures | 3% to 14% too fast | The same ten figures | |
| One rail of DeepSeek-V3, fluid engine | 17.92 s in [journal 350](350-todays-jobs.md) | 17.98 s, against 19.9 | |
| `calibrate` on three logs, mean error | 7.1%, 21.9% and 21.0% in [journal 920](920-the-tuner-and-a-latency-for-each-protocol.md) | The same | |

## The all-to-all that changed its sign

A swing of 32 points could have been a fault of the new core. So both builds ran that case on seeds 1 to 100.

| Build | Seeds 1 to 3, µs | Mean of 100 | Standard deviation | Range |
|---|---|--:|--:|---|
| 8e71031c | 275, 298, 243 | 305 | 115 | 199 to 943 |
| d2cb7c9f | 424, 325, 376 | 294 | 78 | 199 to 701 |

The means differ by less than their standard error of 14 µs, so it is chance. That case passes only by twice SimAI's noise, and another stream of marks could make it miss.

## Inputs that had not been kept

The scenarios behind the table of DeepEP were in no commit. They were written again from the page, and are now in `validation/jobs`. With cables of 3 m, the low-latency times were 1.4 µs shorter than the page's.
With the 20 m of the scenario `deepseek-v3`, all ten figures came out as the page has them.

The calibrated racks were `servers = { count = 2, gpus = 8 }` on a `rail-optimised` fabric with cables of 3 m, under `dcqcn`.

## Not repeated

The 24 further cases of [journal 80](080-agreeing-with-uet-htsim.md), among them the large all-to-all, have no inputs in the repository. `powertcp` was not compared with its authors' simulator again.
