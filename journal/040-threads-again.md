# Threads again: where the waiting goes, and a foreman that did harm

## The problem

Threads waited a third of the time on Kestrel, and far more with short cables or a thin flow file. [034](034-balancing-threads.md) had not found out why.

Times are seconds on shared 32-core virtual machines, without the report. Entries in one row were run in turn on one machine. Machines differ
between rows, some by two times. No change altered a digest.

## Where it goes

I timed each thread's work in every 100 µs of fabric time, and counted its events:

| | Whole run | Mean work | The busiest thread's | ...if all cores were as fast | ...if balanced by the stretches before |
|---|--:|--:|--:|--:|--:|
| `hpcc`, 32 threads | 5.31 | 3.42 | 4.80 | 4.44 | 4.29 |
| `dcqcn`, 32 threads | 4.70 | 2.86 | 4.04 | 3.53 | 3.76 |
| `dcqcn`, 16 threads | 6.97 | 4.34 | 6.60 | 4.94 | 5.43 |
| Cables of 5, 50 and 500 ns | 17.5 | 9.09 | 12.3 | 11.4 | 11.1 |

The last two columns are worked out from the same log. Cores come in two speeds, about 7 to 11, probably by whether the other half of the physical core is busy, and the slow ones set the pace.
Even a balancer that cost nothing would win a tenth on 32 threads, so no fourth one was built. With short cables a third of the work is hearing from other threads.

## Cheaper hearing

| Idea | Result | |
|---|---|---|
| Read all neighbours' clocks at once, and collect mail while waiting | Short cables: 2.69, 2.29, 2.80 with; 2.47, 2.30, 2.60 without | `14fc037`, removed in `dffc3c7` |
| One summary of all parts' clocks, in place of 32 that each of 32 threads reads | Flow file on a fixed 32 threads: 3.00, 2.58, 2.68 with; 2.72, 2.32, 2.33 without | Never committed: the trial could hang |
| Core switches, whose cables are long, run in slices while their thread waits | Short cables: 2.77, 2.67 with; 3.05, 2.85 without | `1e74510` |
| A ring of our own, in which one sender's ends share a cache line | Flow file: 3.88, 3.81, 4.12 with; 5.99, 4.37, 5.67 with `rtrb`. Kestrel: 3% faster | `b804dde` |
| The same, with one *reader's* ends together | Short cables: 2.48, 2.42, 2.35, against 2.92, 2.44, 2.67 | `84b581c` |
| Leaves wait until their hosts have taken both of the steps that notices allow | Not timed alone; that machine was too noisy | `0101595` |

I was sure that the thousand reads of clocks were the cost, and twice wrong. The flow file's gain from the ring includes luck in the number of threads chosen.
The ring costs three lines of `unsafe` in place of a library.

With all of these and [038](038-fewer-instructions.md), an eighth of Kestrel on short cables went from 2.85, 2.81 and 2.66 s to 2.60, 2.39 and 2.40, report included.
That is far from the goal. The round trip between a leaf and an aggregation switch is 113 ns, in which a thread has about 25 transmissions to make. The only longer cables
are between pods, and cutting only those would use four threads.

## The foreman did harm

With the number of threads held at 32, `dcqcn` took 4.86, 4.35 and 4.56 s. Left to the foreman it took 6.11, 4.54 and 4.83. A trial of fewer threads that fell on an easy moment won, and
the next trial was of fewer still, whose loss then put off the way back.

- Threads that work 45% of the time are now left alone, since fewer can hardly beat them. A smaller team that wins must at once win again (`4153948`).
- One thread without a core now counts as starving. The mean had hidden it, so a single busy neighbour went unnoticed (`2ca198e`).
- A slow team now tries half its size, which it had skipped (`d129b80`).

The foreman still costs Kestrel 5 to 10%: 5.06, 4.52, 4.46 against 4.52, 4.14, 3.95 in the second of each machine's pairs for `dcqcn`, and less for `hpcc`. It stays,
because a fixed 32 threads take 20 s over a flow file that it does in 6.

**Dealing by counts of events also lost**, even on the loads that it was meant for:

| | By events | By ports |
|---|---|---|
| Chains | 5.73, 3.44, 3.32 | 3.84, 3.13, 3.17 |
| Graph | 5.70, 4.86, 4.88 | 5.06, 4.49, 4.53 |
| Kestrel beside 8 busy processes | 8.26, 6.63, 7.10 | 7.51, 6.76, 6.58 |

Tiers take turns, so a thread needs its share of each tier and not only of the whole. Counts are now used only if they take a third off the heaviest part, as when one pod has all the load
(`eebf2fc`). That case has a test, but was not timed.

## Cores that a run leaves

`dcqcn` ends before `hpcc`, and its 16 cores stood idle. Now a run takes on such cores once no other run is waiting for them (`0d2a892`).
That was not timed alone. The first run to ask takes all that it can use, which is not the best share when several are left.
