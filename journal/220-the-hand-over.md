# Handing a run from the fluid model to packets

**Problem.** The sampled engine starts packets in the middle of a fluid run. The fluid model has no packets, and its queues are byte counts. If a window
needed milliseconds to become like a real run, the design would fail: a busy millisecond of 16,384 GPUs is hundreds of millions of transmissions.

## What is handed over

| Option | For | Against |
|---|---|---|
| Put packets into the switches' queues | No warm-up for queues | It must forge the MMU's accounts, pauses, watchdog timers and packet order. A dynamic threshold depends on the order of arrivals, so an honest state can look like an overflow. Not built |
| Hand over hosts only, and resend what was in flight at the scheme's pace | Simplest | A DCQCN sender that has been cut refills its queue slowly, and recovers its rate meanwhile. This is "no refill" below |
| **Hand over hosts only, and resend what was in flight at once** | The bytes queue where they were, under the real thresholds. No code in the switch | A short burst, in which losses and pauses must not count |

Faults are not handed over. The engine runs the fabric without a load up to the hand-over, which skips idle time, so links go down and routes converge by their own code.

A QP's scheme keeps its state. Its stream starts again at offset 0, and the offsets that the scheme sees go on from the old ones. Under `credit` and `rccc` the state
that matters is the receiver's, so those QPs start afresh and ask again. Receivers' CNP timers, path selectors and retransmission timers start afresh too.

## How long the warm-up must be

A packet run was reduced to a hand-over at 1 ms, and continued. The scenarios are numbers 4, 9, 14 and 19 of `validate fluid`, with all reads within 10 ms, which overloads them.
Their base round trips are 9.5 to 11.5 µs. Each cell is the mean number of paused ports, and then the megabytes in queues, for a time after the hand-over.

| | 0-25 µs | 25-50 | 50-100 | 100-200 | 200-400 | 400-800 | 1,600-3,200 | p99 of messages |
|---|---|---|---|---|---|---|---|---|
| DCQCN, not interrupted | 52 | 50 | 50; 48 | 45; 45 | 49; 44 | 63; 51 | 63; 53 | 2,450 µs |
| ...handed over | 6 | 24 | 48; 44 | 51; 46 | 49; 44 | 61; 50 | 62; 53 | 2,415 |
| ...with no refill | 3 | 16 | 33; 28 | 46; 44 | 53; 44 | 59; 50 | 66; 55 | 2,443 |
| ...from the fluid model | 6 | 25 | 48; 43 | 50; 47 | 56; 48 | 59; 50 | 62; 53 | 2,353 |
| Sprayed, not interrupted | 140 | 134 | 139; 72 | 134; 72 | 135; 73 | 84; 65 | 68; 60 | 2,924 |
| ...handed over | 0 | 10 | 48; 32 | 112; 67 | 112; 69 | 90; 65 | 84; 60 | 3,219 |
| ...with no refill | 0 | 3 | 17; 18 | 54; 40 | 99; 62 | 101; 67 | 42; 47 | 2,839 |
| ...from the fluid model | 0 | 11 | 39; 32 | 101; 61 | 116; 68 | 97; 68 | 48; 49 | 3,108 |

HPCC and NSCC had no pauses. Their throughput was within 4% from 200 µs on, and their p99 within 3%.

So queues and pauses have settled after 5 to 20 base round trips, and the refill about halves that. The warm-up is 12. These are single runs of a chaotic system,
so the 10% in the sprayed p99 may be noise. That was not checked.

## What was guessed wrong

Progress was first timed from the hand-over itself, since both engines have the same state there. But a hand-over loses the bytes on the wire, and the engines differ in which bytes
they count as arrived. In windows of 40 round trips, packets then seemed slower in every scenario: iteration times had a bias of +1.4%. Both engines are now timed from the end of the
warm-up, each between two of its own states. That alone, with the warm-up raised from 8 round trips to 12, took the bias to +0.5%. It costs one more snapshot of the nodes.
