# The wait of feedback in a queue

## The problem

In case 860388, a small all-to-all took 432 µs in the fluid model and 113 µs with packets. Seven more seeds were all three to four times too slow, so it was not luck.

We first suspected DCQCN's cuts. But the queue of the incast was nearly the same under both engines, and empty from about 320 to 530 µs. With packets, three collectives ran in that time, and in the fluid model none.

ACKs, CNPs and clear-to-sends get their whole wait when they are sent. That was the longer of two times: the link's time for the queue, and the wait of the bytes that were leaving it.
The second allows for pauses and other priorities. But while a queue drains, the bytes that leave have joined it at its deepest. A clear-to-send at 283 µs met under 400 kB, which the link sends in 32 µs, but the last slice of that collective arrived at 583 µs.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| The link's time for the queue | It is too short for a priority that is paused or shares its link |
| The depth over the bytes sent in this step | It swings between infinite and the link's time under pauses |
| Follow every clear-to-send through the queue, as under pauses | It costs a visit in each step, and leaves the ACKs of congestion control wrong |
| **The depth over the queue's recent rate, within those two times** | Chosen. The rate is averaged over about as long as the leaving bytes have waited, so the rule has no constant, and no wait is longer than before |

## Results

The cells are collective times of case 860388 in µs.

| Seed | 860388 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Packets | 113 | 112 | 113 | 106 | 113 | 111 | 112 | 108 |
| Fluid, before | 432 | 329 | 424 | 324 | 419 | 438 | 327 | 330 |
| Fluid | 105 | 109 | 105 | 104 | 109 | 104 | 110 | 110 |

These are the fluid model's mean errors on 80 drawn scenarios with two loads, default settings and no telemetry, so they show this change by itself.

| | Collective time | Iteration time | Read p99 | Write p99 | Last delivery | Peak queue |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2.2% | 2.2% | 11.7% | 3.8% | 4.7% | 22.3% |
| After | 2.3% | 2.0% | 10.9% | 4.5% | 4.5% | 22.2% |
