# 1422: Credit-based flow control as a source of pauses

## The problem

Ultra Ethernet replaces PFC with credits on each link. A buyer who compares the two needs the same promises, watchdog and explanations for both, and all of those are written for pauses.

## The options

| Option | Outcome |
|---|---|
| Call a small static XOFF threshold "credits" | It has PFC's overshoot and hysteresis, and too few credits would lose packets instead of throughput. Not built |
| A second flow control with its own watchdog and records | It would repeat the link credits, probes, escape class and checker. Not built |
| Real counts of credits, from which both ends derive PFC's states | Chosen |

A sender is paused while it cannot pay for a full frame, and a receiver is pausing while it holds that much. Wherever PFC queues a frame, the port considers an update.

## Decisions within it

- **A pause begins one full frame after the last packet began.** A port that is sending is not waiting, and the checker joins two pauses with less than a frame between them.
- **The watchdog's link credits are debt.** The sender pays for those frames too, so no second account is needed. There are no timed XONs. The escape class keeps PFC, since no hardware has it.
- **An update states a count to spend up to,** as InfiniBand's does. So the sender need not know the receiver's limit after a restart, and a pause storm is an update of zero.
- **After an outage the sender trusts only the answer to its own report.** A live node that restarts counts from zero, and an older update would grant it far too much.
- **Nothing is periodic on an idle link.** A report's timer is set by the first packet after the last report. The specification's greatest spacing of updates repairs lost ones, and the model loses no control frames.
- **Automatic credits** are the automatic headroom and an equal part of three quarters of the rest. SAI has no default, and the headroom alone would leave most of a buffer unused. Three quarters was not tuned.
- **`switch.queue_limit` is refused,** because it works by pausing an ingress port early, which would break a promise of room.

## What failed

An update takes 8 B of the link, so the next frame can arrive sooner after it than after any other frame. A live node took that for an impossible time and dropped its neighbour, and no message arrived. It now knows the size of an update.

My first test expected a victim to be five times slower, and it was 8.4 times. With automatic credits, ports hold megabytes, and the victim first waits behind its neighbour's. With 2,000 credits it is as expected.

## Figures

Kestrel under `dcqcn`, on seeds 1, 2 and 3:

| | Slowest read, ms | Deepest queue, MB | Slowest job, GB/s | Worst time paused of training | CPU time of the three |
|---|---|---|---|---|--:|
| PFC | 5.48, 5.48, 5.48 | 44.4, 44.4, 44.5 | 5.72, 4.54, 5.81 | 22, 24, 25% | 84 s with fast CNP |
| CBFC | 7.31, 7.22, 8.45 | 15.5, 15.4, 15.5 | 4.27, 3.88, 4.39 | 38, 49, 43% | 708 s |

The CPU times are from a busy machine. Every packet takes the general path and causes a control frame, and no function of the loop has over 7% of the profile. A congested port pauses after each frame, so Kestrel's table of pauses has 11 MB.

Seeds 0 to 229 of the campaign with faults kept every promise, and their results across placements and checkpoints, and so did 100 seeds on rails and planes.
Seeds 0 to 319 of the campaign of tight bounds kept the bound or were refused for good reason. Of the last 300, the watchdog served 173, and 2 were refused.

## The cost to other runs

Ports with CBFC are never plain, and they reuse the flag of links that have been down, so the express path and the NIC's loop have no new test.
On one thread, `starter` took 501.5 million instructions under `dcqcn` against 502.2 before all three features, and 877.5 against 879.0 under `hpcc`. `victim` under `pfc-only`, which is mostly paused, took 5,522 against 5,513.
It took 5,555 while two functions of PFC had lost their inlining to a second caller.
