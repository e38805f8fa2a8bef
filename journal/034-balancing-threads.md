# Balancing threads: three ways that lost to fixed parts

## The problem

With [one thread to a core](033-threads-in-step.md), threads still wait for a third of the time. In any 100 µs of fabric time the busiest works 1.3 to 1.6 times as long as
the mean. I expected to win most of that back.

Figures are seconds for the whole of Kestrel on 32 shared virtual cores, without the report, and with the number of threads held fixed. Each row was run in turn on one
machine, once for each entry. Machines differ between rows.

## Dealing again by measured time

Each thread times its own work. When the busiest has held the others up for some multiple of what a new deal costs, a few switches move from it to others.
Built in `7bd22e4`, and removed in `c4a29ed`.

| | Fixed | At 4 times the cost | At 15 times |
|---|---|---|---|
| `hpcc` | 7.49 | 8.80, in 61 deals | 7.75, in 10 |
| Both | 12.41 | 12.89 | 13.76 |

The busiest thread stayed as far ahead as before. Printing each thread's share showed why: over 100 µs the busiest had 1.3 to 1.5 times the mean, but over 2 ms only
1.2, and it was a different thread later. Bursts move faster than nodes can.

## One pool for all runs, and work stealing

Each scheme is cut into 32 parts, and each thread has one part of each, so that it can work on one while the other waits. An idle thread may also take one window of a busy thread's part.
Built in `911f9d1`, and removed in `bf191cd`.

| Both schemes | 16 threads each | One pool | One pool, with stealing |
|---|---|---|---|
| An eighth of the load, twice | 1.85, 1.82 | 2.30, 2.29 | 2.44, 2.48 |
| The whole | 10.09 | 11.22 | |
| The whole, on another machine | | 12.19 | 14.66 |

| `hpcc` alone, in 64 parts | Without stealing | With |
|---|---|---|
| An eighth of the load, twice | 1.24, 1.20 | 1.51, 1.56 |

- **A stolen part is cold.** Its nodes are in another core's cache, and then in the thief's. Work for each transmission rose from about 270 ns to 370. Waiting longer before stealing changed little.
- **More parts mean more mail.** With 32 parts for each scheme, reading it took 39 ns a transmission; with 16, 25.
- A slow core is slow for both of its parts, so the second run filled fewer gaps than I had reckoned.

It was also some 380 lines more, with locks.

## Side by side, or one after another

One scheme takes 6.1 s on 32 threads and 8.8 on 16. So two run side by side on 16 each: 9.6 s, against 11.6 in turn (medians of three whole commands). The cost: `dcqcn` ends about
a tenth sooner than `hpcc`, and its cores then stand idle.

## The choice

Fixed parts, dealt by counts of events whenever the foreman changes the team. [040](040-threads-again.md) found later that counts of ports usually do better.
