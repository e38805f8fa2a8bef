# Answering the gaps of faults

## The problem

Half of the corpus's intervals had no upper end, because [the gaps](530-gaps.md) asked what could happen to any load. We first counted which gaps alone left which marks unsure.
The 35 scenarios of the first half that the fluid engine then took were sampled at 10%, as a very large run is. Limits were drawn at the corpus's distances. One mark can count for several gaps.

| Gap | Marks at first | With the first form of this change |
|---|--:|--:|
| A link that fails can cost a timeout | 115 | 31 |
| A fault can stall a QP until it gives up | 36 | 0 |
| A fault cuts hosts off | 28 | 5 |
| Spraying over unequal paths | 25 | 1 |
| Routes can loop | 20 | 2 |
| Luck in pauses | 12 | 9 |
| Luck in marks | 11 | 6 |
| Windows had pauses that the fluid model lacked | 5 | 0 |
| Timeouts in queues | 3 | 2 |

The other rules never applied, on these halls, on `hall-512` or on `hall-16k`. They concern unusual settings, and were left as they are. `hall-16k` had the first, the fifth, both kinds of luck, and [timeouts in queues](1161-timeouts-in-queues.md).

## Options for a stall

| Option | Why, or why not |
|---|---|
| A window at each fault, and believe it | Whether a last packet is on the link is luck, and the window has other luck than a packet run. A clean window would make marks sure that packets contradict |
| Many windows, with the fault moved a little in each | Showing a chance of under 2% takes over a hundred windows for each fault. It was not built |
| Spare only the loads that never cross the link | Under spraying, every load with a host at that leaf crosses it |
| **Estimate each load's chance from the fluid pass, and let a window overrule it upwards** | Chosen. It needs no restart point, so it works in runs with many QPs, and under the fluid engine |

For each transfer near a change, the pass traces its data and ACKs, by their hash or as shares of a spray. It counts the packets whose loss no later one would reveal.
A transfer at a distance d from the fault is taken to meet it with a density of 1/(2d), up to 35% of the time since the start. That counts periodic traffic several times over, which is intended.
A packet is at risk for its time on the link, and for the longest queue that the link had in the whole run. Later messages of a QP inherit its risk, since one lost packet held up 142 reads in `hall-01`.

Deadlocks need data at a switch that has lost its last way onward, and converged routes are checked for valleys. If there is such data, a window must hold the whole time of the stale routes.
Chebyshev's inequality then bounds the chance that the traffic before and after would have filled a loop. On `hall-16k` without its experts that bound is about one in a million.

The thresholds of 2% for a timeout and 10% for a loop are choices, and were not fitted. So are the counts from which a load has shown its own luck.

## Against packets

The corpus has no stall at NCCL's timeout, so we drew scenarios of 48 hosts with two jobs, reads, default timeouts and one fault at a random time. A further 120 had small buffers and long flows, to make deadlocks. Each had one packet run.

| In 970 scenarios | Packets had it, and the interval allowed for it | Packets had it, and the interval did not | Allowed for, and not had | Ruled out, and not had |
|---|--:|--:|--:|--:|
| A job stalls for 4.3 s, in 850 of them | 54 | 0 | 937 | 709 |
| A deadlock, in lossless fabrics | 18 | 0 | 429 | 351 |

So the estimate is high: only 5% of the jobs that it leaves open do stall, and 2% under ECMP. The last 350 scenarios were drawn after the rules had been set.

The campaign of small drawn scenarios had no contradicted mark in 400 new ones, with 4,431 sure sampled marks. With the measured intervals, 200 more had none in 2,460.

## Wrong guesses

- We took the fluid model's stall at a dead end to be the truth. Packets take a detour, and only one QP in as many as there are spines loops. That model now does the same. Before, a job of sprayed QPs was up to 2.2 times too slow.
- We hoped that agreeing windows would close the gap of uneven spraying. With two of three spines lost they agreed, and the collective was 38% too fast. So they answer only if faults strike at most a quarter of the paths.
- A job was 2.3 times too slow after its leaf had lost one of two spines. A single lost neighbour had not counted as uneven, and now counts from the same share.
- An independent trial found that a slow link under HPCC was off by 46%. That is now a gap.
- It also found a share of time paused that was surely 58% or more, where packets had 16%. We first blamed the scenario's crash, but the mark was wrong without it too. A part of an operation no longer sets a lower end.

## What is left

With the measured intervals and 45 scenarios of the first half, 161 of 217 marks on iterations, bandwidths and read tails are decided, or 74%. The goal is 90%. Gaps alone leave 40 unsure. Three marks on deadlocks are unsure, and none on overflow or deliveries.

- Most are loads whose chance of a timeout is estimated at 2% or more. Under lossless spraying that is often so. Under ECMP the estimate could be sharper, with a job's real drift and the queue at the time of the transfer.
- A deadlock that stays open widens every load. That leaves most marks of `hall-13` unsure, a small fabric with several failed links.
- A job with a host that is cut off has no bound, nor has a rail-only fabric with spraying NICs.
- One load's stall is not taken to change what the others meet.
