# Fluid queues

## The problem

Four schemes on three seeds of `hall-16k` are 3.3 trillion transmissions, or about 17 hours of packets on 32 cores. A throw-away prototype had shown that queues of bytes in steps of 4 µs get an
iteration right. It had only DCQCN and ECMP, ran on one thread, and made incast tails up to 85% too long.

## The design

| Question | Chosen | Not built, and why |
|---|---|---|
| Order in a queue | First in, first out. A queue counts the bytes that joined in each step, and each QP remembers its own | The prototype drained all QPs in proportion. A backlog then decays exponentially, which we suspect made its tails too long |
| Several hops in a step | A QP offers each link what it expects to get that far, and then moves what the links really passed | Serving tier by tier needs a barrier for each hop |
| Idle links | A link's load is one counter that is stamped with the step. Only a link that overflows is served | A pass over 170,000 ports in each of a million steps |
| Shallow queues | Bytes that leave within one more step pass at once, with their wait as a delay | Holding them makes every light collision cost a whole step |
| Spraying | Switches above one node form a group, and all ports between two groups are one link | An entry for each path is over 1,000 for a QP of `hall-16k` |
| Threads | A QP's whole state is with its sender. Threads share only sums of whole numbers | Passing bytes from thread to thread at each hop |
| Schemes | The real `Scheme`, with one ACK in a step, and up to 16 in a step with marks | NSCC averages its delay over ACKs, so with one in a step it would react too slowly |

## The first comparison

Eight loads on 128 to 256 GPUs ran under DCQCN, HPCC, adaptive spraying and NSCC with trimming: rings on rails, colliding rings, incasts, all-to-alls, randomly placed rings on two planes, trees, a job with a
checkpoint, and background traffic with reads. Each has three packet runs whose NIC latency differs by 1 ns. The figures are the ends of collectives, and the mean and the longest time of other messages.
The first version's mean error was 3.9%. These loads were used for all later choices, so they are not held out.

## ACKs behind pauses

On `kestrel-pinned` under DCQCN, the rings ended 33% late and the slowest read took 84% too long.

| Guess | Try | Rings | Slowest read |
|---|---|--:|--:|
| Pauses act too late | A NIC obeys the queue limit within the step | +32% | +74% |
| A resumed port's bytes surprise the next link | An XON takes a step, in which they are announced | +30% | +76% |
| The step is too long | 2 µs in place of 5 | +34% | +71% |
| Ports that are paused together stay in step | Each has a random place in its step's bytes (a smaller Kestrel, which had been +64%) | +67% | |
| The wait of an ACK is misjudged | ACKs and clear-to-sends move from queue to queue | +0.1% | −0.1% |

A trace of one QP showed rates like those of the packet run, but a gap of 4 ms after the incast had ended. An ACK's wait had been guessed from how long the queues of its route had held their last bytes.
That is exact for a queue that drains freely, but outlasts a tree of pauses. The first two tries stayed, since they are nearer to PFC. The fourth gained nothing and was removed.
The ACKs that open a window still use the guess, and HPCC's rings on that Kestrel are 4.6% late.

## Other schemes and settings

One load on 32 hosts, with a ring, incasts and background traffic, ran under all 13 schemes. The ring was within 3% under eight of them and within 9% under twelve. `dcqcn-paper` was off by −25%, +5%, +18% and −13% on four seeds.
TIMELY's mean read was 15 to 24% too long on all four, and we do not know why.

- Go-back-N into a lossy queue of 500 kB collapsed under DCQCN, with reads 44 times too long. Only accepted bytes had caused CNPs, and the receiver accepted none. With CNPs for discarded packets too, reads are 30% too short and bystanders 3.4 times too slow.
  With a queue of 2 MB, all times are within 15% on three seeds.
- An adaptive flowlet changed its route only if its first step had met no queue, which is when it need not. With that put right, the slowest read went from +46% and +81% to +7% and +20% on two seeds. One ring is still 29% late.
