# ACKs within a step

## The problem

[Steps of 1 µs](960-steps-under-telemetry.md) left case 400312 at 355 µs, cost six times the CPU on a dense all-to-all, and did nothing for large runs.
Twelve packet runs, with switch latencies of 695 to 706 ns, take 403 to 459 µs. So the error was no luck.

## Causes

A scheme got one ACK for a whole step, which HPCC reads wrongly in two ways. It takes the lesser queue of two successive ACKs, so it saw no queue shorter than two steps. And a round ends at an ACK, so each lasted whole steps, and there were too few cuts.
Every queue was also scaled down, which is right only for incasts. Lastly, a port writes telemetry as a packet leaves, and the fluid model read it up to a step earlier.

The cells are the mean and the mean absolute error over the 11 seeds of that case, as logarithms of ratios. Steps are 5 µs unless a row says otherwise.

| Model | Error | The case's own seed |
|---|---|--:|
| One ACK in a step | −24%, 24% | 254 µs |
| The same with steps of 1 µs | −9%, 11% | 355 µs |
| The same with steps of 0.25 µs | −1%, 10% | 508 µs |
| One ACK, and whole queues | −1%, 13% | 361 µs |
| Up to 16 ACKs | −27%, 27% | 249 µs |
| And whole queues | −15%, 17% | 323 µs |
| And the bytes sent at each ACK's own time | −2%, 9% | 380 µs |
| And the queue at departure | −7%, 9% | 374 µs |
| **As built** | −5%, 10% | 389 µs |

Single seeds move by 10% with any small change, and even steps of 0.25 µs are no nearer. With packets, HPCC takes the busiest hop in each ACK, and so a maximum of noisy readings. That may be the bias that is left, and was not tested.

## Incasts

An incast brings many steps' worth of queue within one step. With steps of 5 µs, the read p99 of plain scenario 961157 was 884 µs for 242 µs. Handing over a step's ACKs in two parts gave 602 µs. So a small run keeps the shortest step if it has reads, writes or flows, and otherwise takes the usual one.

With whole queues and steps of 5 µs, the reads of `hall-512` alone had a p99 of 1.31 ms for 0.97 ms. A large run with incasts therefore still scales down the part of a queue beyond one round trip, which gives 1.00 ms.
Doing that in every run cost case 400312 45 µs. Scaling only what a link's own fast growth had brought was worse for both.

With steps of 1 µs, none of a dozen variants of the new ACKs passed all the tests of small incasts. Such runs therefore keep one ACK in a step, no trend, and a queue that is scaled down whole. Those tests chose that, and they sit on thresholds.

## The queue at departure

Carrying the last step's growth forward makes PowerTCP's gradient noisy, and failed two tests of agreement, by 6.3% for 5% and by 10.6% for 10%. About 30 variants were tried against those two tests and the scenarios here, so neither is held out.
Most differ only by noise. We kept one that ignores a change of one packet and limits growth to one step. Slope limiters passed too, but left the case at 336 to 357 µs.
The variants are in `patches/965-acks-within-a-step.patch` and `patches/965-the-trend-of-a-queue.patch`.

A lane's round has one reading for up to 100 µs. Letting several of HPCC's rounds end within it made an all-to-all 64% too slow, so only one may.

## PINT, and the two intervals that missed

A QP kept the average of its busiest hop. With packets, each port keeps its own average, and a packet carries the highest. The first is higher when links are busy in turn, so a QP now keeps one for each link.
That takes the exposed communication of case 963266 from 18% too long to within 1%, and `job_under_pint` from 25% to 5%.

In case 963237, senders at the receiver's own switch lacked their head start. [Lags](970-lags.md) mend that, and its `slowdown_p99` is within 2%.

## Other scenarios

These are plain drawn scenarios, each against one packet run. A cell has the mean absolute and the worst error. The last column was measured while small runs with incasts had the new ACKs too.

| Scheme and figure | Steps of 1 µs | As built |
|---|---|---|
| HPCC, jobs | 2.6%, 35% | 1.9%, 20% |
| HPCC, tails | 6.0%, 27% | 6.5%, 31% |
| HPCC-PINT, jobs | 2.3%, 10% | 0.7%, 2% |
| PowerTCP, jobs | 2.3%, 17% | 2.2%, 8% |
| PowerTCP, tails | 16.3%, 50% | 5.0%, 17% |

`repeated_reads_under_hpcc` flips between right and half the tail with small changes, so it is right partly by luck. A dense all-to-all on 32 hosts is 10% to 19% too slow, and shorter steps do not help.
