# Order and timing in the fluid model's queues

## The problem

[Journal 313](313-long-steps.md) blamed long steps for two contradicted marks, in scenario 7028 and hall 7008. It had compared single runs. We ran each engine many times, with 37 ns more in the switches each time.

| Bus bandwidth of 7028, GB/s | Mean | Range |
|---|--:|--:|
| Packets | 4.74 | 4.3 to 5.5 |
| Fluid, short steps | 6.56 | 4.8 to 7.6 |
| Fluid, long steps | 6.73 | 4.7 to 7.8 |
| Fluid, steps of 1 µs | 6.45 | 4.7 to 7.4 |

So shorter steps would not have cured it. Single runs are too noisy to show a fault of the model. What did show them was one small load on 40 seeds, with the mean of each queue over time and the lengths of all pauses.

## What was wrong

Each row has a small load that isolates the fault, and is a test.

| Fault | Figure | Packets | Before | After |
|---|---|--:|--:|--:|
| Rounds overtook the bytes that waited | A read of 200 kB beside a long flow | 36 µs | 2,240 µs | 36 µs |
| CNPs came too early | Peak queue of an incast, long steps | 9.1 MB | 12.2 MB | 8.3 MB |
| Marks came in clumps | The six slowest of 300 incasts, together | 3.88 ms | 3.49 ms | 4.01 ms |
| A rising threshold ended a pause | The longest pause | 667 µs | 85 µs | 675 µs |
| A fault made a paused NIC forget its queues | An incast during a fault elsewhere | 2.6 ms | 102 ms | 2.6 ms |

**Rounds overtook.** A link passed the bytes of [rounds](281-rounds.md) on first. If they filled it, a queue of one to two steps counted as calm and never moved. That was hall 7008, whose reads waited 400 µs for their last bytes.
The bytes of rounds now take their turn in the queue, although no QP holds them. By itself this took the worst DCQCN tail with long steps from +74% to +33%.

**CNPs came too early.** A queue passes bytes on up to a step early, so the third queue of a route fills two steps too soon. Marks also follow from the depth at the end of a step. ACKs were delayed for that, and CNPs were not.
DCQCN halves a rate every 4 µs, so this matters. These are the mean depths in MB of an incast's last queue after 200 µs, where packets have 8.9.

| Delay of CNPs | Steps of 5 µs | 10 µs |
|---|--:|--:|
| None | 7.4 | 4.3 |
| The wait that is still to come, up to one step | | 6.9 |
| That wait at all queues, less half a step | 9.2 | 6.0 |
| **The same for the last bytes of the step** | 9.3 | 8.1 |
| ...less a whole step | 8.6 | 6.9 |

**Marks skipped later queues.** Bytes got the marks of all queues as those were when the bytes arrived. A batch now keeps its marks. By itself that took the mean error of DCQCN's tails from 8.2% to 7.2%, which may be noise.

**Marks came in clumps.** DCQCN's tails were a third too short in several scenarios, which [journal 310](310-experts-under-dcqcn.md) put down to a race. With `cnp_interval` at 6 µs in place of 4, packets gave the fluid figure.
So the fluid model lacked CNPs, and DCQCN's α makes the cut grow with the square of their number. A QP's small batch left a queue whole, and its packets had a random phase in each step, so the interval hid most marks.
Packets are now evenly spaced, and a batch of several packets is spread while a link is offered over twice its capacity.

| Read p99 in µs, with long steps | 7006 | 2008 | 2024 | 7008 | 1034 |
|---|--:|--:|--:|--:|--:|
| Packets | 829 | 790 | 397 | 8,580 | 3,710 |
| Neither, one run | 530 | 540 | 240 | 13,700 | 2,080 |
| Even spacing, mean of five | 529 | 548 | 362 | 12,100 | 2,250 |
| **Both**, mean of five | 805 | 764 | 378 | 8,860 | 2,580 |

**Long pauses were missing.** An XON needs an empty headroom, so a port stays paused until some of its own bytes have left. The fluid model let it go on as soon as other ports' bytes had left and the threshold had risen.
On 40 seeds of a ring among incasts, the spines had 13.0 pauses of over 300 µs in a run with packets, 5.3 in the fluid model, and about 11 with the headroom. The ring's time went from 6% to 3% too short.
DCQCN lowers its target rate only when a cut follows an increase, and a long pause gives it the time for that increase.

**A paused NIC forgot its queues.** A fault put every QP back into its lane without its watch, and a paused lane visits no other QP. Scenario 2028 had a pause of 100 ms in 8 of 20 runs, though not in the one that had been validated.

## Together

Scenario 7028 then had a mean of 5.18 GB/s with short steps and 5.12 with long ones, from 4.0 to 6.5.

HPCC had a fault of the same kind. A queue grows for a round trip and a step before its senders slow down, so they cut too deeply, and tails were a fifth too long with steps of 10 µs.
Telemetry now shows the queue times RTT / (RTT + step). On 56 drawn scenarios that took the mean error of the read p99 from 23% to 11%, and that of bandwidths from 4.2% to 4.8%.

Small experts under DCQCN pay for the further CNPs. The mean of ten such scenarios went from 4.0% to 6.7% too slow.

All the figures here were measured when these changes were first written, in a build without the other changes of [journal 530](530-gaps.md). That entry has the figures of everything together.

## What failed

- **Other paths.** We suspected that the engines hashed some QPs differently. Without the fault, every switch port carries the same bytes in both, to 3%.
- **An XOFF only when a packet arrives**, as in a switch, changed nothing that we could measure, and was removed.
