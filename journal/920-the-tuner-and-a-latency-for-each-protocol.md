# The tuner on two servers, and a latency for each protocol

**Problem.** Two servers never got a tree for a large buffer, and `calibrate` stayed about 30% off on two public logs of two servers. Journal 650 suspected that one caused the other.

## What NCCL does

This was read in NCCL 2.32.7 (351f33fd): `src/graph/search.cc`, and `tree.cc`, `ring.cc` and `cost_model.cc` in `src/tuning`.

| Rule | Before | Now |
|---|---|---|
| A second pass of the search raises a tree's speed inside a server, until it has doubled or NVLink is full. On two servers before Blackwell, the tuner uses that speed | Missing | `Rings::chain_bandwidth` |
| Each architecture has its own limits for a channel | Hopper's for all | Ampere's, Hopper's and Blackwell's |
| With one GPU in a server, a tree keeps 85% of its bandwidth | Missing | Applied |
| The tuner's latencies are constants | It chose by the scenario's latencies | It chooses by NCCL's |

The first rule alone would have been wrong. By hand, with Hopper's limits, eight A100s at 200 Gb/s get 110 GB/s from a tree and 102 from a ring. Ampere's limit of 23.6 GB/s for a channel leaves the tree 94, so NCCL keeps the ring.
The architecture therefore comes from `servers.gpu`. It cannot come from the rate of NVLink, which is lower on an H800 than on an A100.

Two servers of 8 A100s at 100 Gb/s now reach 180 GB/s at 1 GiB, in place of 97.6. A wrong guess was that they get Simple at 256 MiB. They get LL128, since the tuner takes a tenth off a Simple tree of that size.

Not modelled are the limits for AMD's CPUs, Ampere's own list of speeds, and the plateau of a ring inside one Blackwell domain.

## Stored runs

A report plans a run's collectives again, so a stored ring must stay a ring. A resolved scenario without `nccl.tuner_rules` is read with `"simplified"`. A run of 8e71031c on two servers was repeated from its folder, and gave its digest.

## A latency for each protocol

The keys are flat, as `nccl.ll128_buffsize` is. The tuner must not see them. If it did, it would avoid a protocol as soon as that was fitted to be slow, and no value could reproduce a step.

A protocol's sizes are large, so its latency could make up for a wrong rate. A size is therefore used only if its bytes would take under half of its time at the best rate of the same log. That needs no model.

The mean errors are of the sizes that were held out. The first column of figures is from journal 650, or from the bug's page.

| Log | Before | Now | Worst, before and now | At the largest size held out |
|---|--:|--:|---|---|
| Ten sizes of `alpha-test-16way` | 38% | 8% | 86% and 18% | |
| `alpha-test-16way` up to 1 GiB | 30.0% | 21.0% | -86% and **+168%** | +9.9%, as before |
| A3 Mega | 28.1% | 21.9% | -70% and -64% | +73% to +2.4% |
| One server of MI300X | 7.0% | 7.1% | | |

Journal 650 has the tree by itself: it took A3 Mega to 23.4%, and its largest size to +2.4%. So the tree explains that rack's large sizes. The other rack has 400 Gb/s and keeps its ring at large sizes, and its gain is that of a start latency of 476 µs for LL128.

The worst error on that rack has grown. The model changes to LL128 at 256 KiB and the rack at 512 KiB, so one size gets the wrong protocol's latency. A3 Mega rises from 254 µs at 2 MiB to 978 µs at 16 MiB
and then flattens, all within the model's LL128. Both logs get a note. Following them would need the rack's own choices, which a log without `NCCL_DEBUG` does not show.

## The broadcast inside a server

Journal 650 found it three times too slow at 8 and 16 MiB, against SuperBench's log of 8 A100s. This is **not changed**, because the source did not confirm another model.

In NCCL 2.32.7 a Simple broadcast passes on whole chunks of 512 KiB. If all 24 channels have the same ring, the tuner counts one step and takes Simple. That is what we simulate: six hops that each wait for 12 MiB, or 315 µs.
The log has only 60 to 120 µs more than its bytes take at every size from 8 to 256 MiB. If the channels had different rings, the tuner would count every step and take LL128, and the later hops would share no link.
The log gives neither its version of NCCL, its rings nor its protocol. One with `NCCL_DEBUG_SUBSYS=GRAPH,TUNING` would decide it.
