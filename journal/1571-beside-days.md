# Beside Days 2.0

## The question

Days 2.0 (github.com/iQua/days at fdf9f73) is the nearest peer: an exact, parallel packet simulator in Rust, with RoCE, DCQCN and collectives. How much CPU time does each program need for the same packets?
Its code is under the AGPL, so we only read its manual and ran it. `bench/days.py` writes our own inputs for both programs, and times them in turn.

## The method

| Choice | Why | Not chosen |
|---|---|---|
| A fat tree of 1,024 hosts, at 100 Gb/s and 1 µs | Days routes by ECMP only on its own fat trees and rail fabrics | Kestrel's Clos |
| `--profile hpcc-ns3` | Days has that simulator's DCQCN, with an ACK for every packet, so the transmissions can be equal | Our defaults. One ACK covers up to 256 packets there, which would halve our work |
| The textbook schedule | Days sends one message for each step, each on a new QP | NCCL's slices and clear-to-sends |
| PFC in ours, and none in Days | Its queues are large enough to drop nothing, so PFC could only add to its work | |
| Both of its CPU engines, on one thread | Its multicore engine with one worker is about twice as fast as its serial one | Only the serial engine, which would flatter us |
| CPU time of the whole command | The machine was busy. Ours includes the tables, the verdict and the report. Of Days' time on the collectives, reading the input and its digest took 1.5% | Wall time |

In the *permutation*, each host sends 2 MB to another. In the *collectives*, 64 groups of 16 random hosts do a ring all-reduce or an all-to-all of 1.6 MB, which makes 23,040 messages.
Packets carry 1,000 B. Both programs made exactly the same transmissions: 23,992,000 and 27,035,200. The hashes and the marks differ, so the queues do too.

## The result

Both are release builds with Rust 1.95, and ours is of d2cb7c9f. The figures are CPU seconds, in the order in which they were taken.

| Load | Machine | fabric-bench | Days, multicore | Days, serial |
|---|---|---|---|---|
| Permutation | Five times as many runnable threads as cores | 4.37, 2.27, 2.85, 4.55 | 30.4, 23.5, 23.7, 29.7 | 76.8, 53.3, 80.4, 54.8 |
| Collectives | The same | 4.58, 4.15, 4.34, 4.40 | 36.9, 37.1, 36.9, 37.0 | 61.4, 61.5, 71.3, 57.9 |
| Permutation | Two to three times as many | 3.96, 3.86, 2.91 | 26.2, 23.1, 27.4 | 52.3, 48.1, 46.6 |
| Collectives | The same | 3.79, 3.57, 3.74 | 30.4, 31.0, 29.8 | 58.3, 58.3, 54.1 |

Within a round, Days' faster engine took 6.0 to 10.4 times our CPU time on the permutation, and 8.0 to 8.9 times on the collectives. No round had an idle machine, and the same command of ours varied by a factor of two.

## What this does not show

Days is built for many cores and for GPUs, and neither was timed. Its manual reports 21 times the speed of one thread on 24 cores for another load, where our threads are far less efficient. So the ratio on a whole machine would be smaller.
Our gain over it was not profiled. It counts three events for each transmission.
