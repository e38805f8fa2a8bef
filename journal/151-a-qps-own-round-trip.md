# A QP's own round trip

## The problem

Every QP assumed the longest round trip of the whole fabric. In an incast that stayed on one leaf, lengthening the idle links to the core from 50 m to 10 km
changed the verdict:

| | Before, 50 m | Before, 10 km | Now, either |
|---|--:|--:|--:|
| `swift`, share of time paused | 0% | 60% | 0% |
| `hpcc`, read p99 | 5.74 ms | 6.55 ms | 5.87 ms |

These followed from the whole fabric too: the ECN thresholds of `nscc` and `rccc`, the depth for trimming, PINT's load, the credit schemes' amounts,
the reordering window, the back-offs, whether a QP expects loss, and the delay of out-of-band events.

## The rule

- What belongs to one QP follows from the longest of the shortest paths between its two hosts.
- What all QPs share follows from the paths between hosts that a load joins. Flows and background pairs count pair by pair. A collective or a job counts every pair of its ranks
  that is not in one scale-up domain, so a ring that keeps to its rails still counts the spines between them.
- News travels between hosts of a flow file that never send to each other. If the file has dependencies, the out-of-band delay therefore counts the longest link between any two of its hosts.
- `nic.base_rtt_per_qp = false` keeps the old rule, for the profiles and for the resolved scenarios of earlier versions.

Some limits still follow from the slowest link of the fabric, because every port must work: the shortest watchdog bound that is accepted, the time after which a run counts as deadlocked, and how long a sender
outwaits congestion. An idle long link also takes real headroom from its switch's buffer.

## Where the round trips are kept

1. **A table for each pair of leaves.** 262,144 GPUs have 4,096 leaves in a plane, so that is 17 million entries for each plane. Not built.
2. **A search when a QP opens.** Some loads open a QP for each message, and nodes may share no cache. Not built.
3. **Classes of switches (chosen).** Switches with equal links to the same neighbours are equally far from all others. A Clos has one class of leaves for each pod,
   and the search runs on the graph of classes. A fabric in which every leaf has other cables falls back to an entry for each pair of leaves.

`describe` of 262,144 GPUs in 64 pods took 4.2 CPU-seconds and 593 MB, against 36 s and 580 MB under the old rule, which searches from every leaf. Both give 22.7 µs.
A test compares the table with the switches' routes on 500 drawn graphs.

## What it costs

QPs with different round trips now have different windows and gains. Three near and three far senders each sent 10 MB to one receiver, over links of 1 µs. These are the mean times in µs:

| Scheme | One round trip: near, far | Their own: near, far |
|---|--:|--:|
| `hpcc` | 5,192, 3,897 | 5,290, 2,838 |
| `hpcc-pint` | 5,210, 3,856 | 5,214, 3,373 |
| `powertcp` | 5,178, 3,816 | 5,079, 3,284 |
| `dcqcn-window` | 4,801, 4,409 | 4,750, 3,793 |
| `rccc` | 4,904, 4,878 | 4,902, 3,875 |
| `dctcp` | 3,651, 4,807 | 3,459, 4,913 |
| `swift` | 3,980, 5,418 | 4,896, 4,749 |
| `credit` | 4,951, 4,983 | 4,951, 4,983 |
| `nscc` | 3,359, 4,712 | 3,481, 4,701 |
| `nscc`, with its own target delay and gains too | | 4,827, 2,656 |

So the schemes with a window favour far senders more than they did, and `swift` is fairer. HPCC's paper gives all QPs one T, which `nic.base_rtt` still does.
NSCC cuts its window only above its target delay, so a near sender with a lower target yields to the others. Its target and gains therefore follow from the load's
longest round trip, which schemes get as `Path::network_rtt`.

## Wrong guesses

- We expected the resolved scenario to go on listing the ECN thresholds. But they were worked out for one seed and without the flow files, and a test with an idle storage network showed it.
  Thresholds that follow from the load are now left unset there, and each run works them out.
- An import described the depths for trimming as multiples of the base round trip, which would now change with the load. It pins that round trip in `switch.trimming.base_rtt`.
- A live fabric's clients may send between any hosts, so its timeouts keep the longest round trip of the fabric.

## The lead of [133](133-the-testers-leads.md)

- *An idle storage network changed simulated times in 17 of 265 fabrics.* Fixed, with the test `an_idle_storage_network_changes_no_time`. Its slower links made the fabric's longest round trip.
  Of 60 fabrics that we drew anew, under ten schemes, 16 changed before and none does now.

`validate validation` and `validate uet-htsim` print the same as before. No figure of `validate hardware` depends on the rule.
