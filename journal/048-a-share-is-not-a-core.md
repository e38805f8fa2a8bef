# A share of a split run is not a busy core

## The problem

The audit allows 15 s for work to resume after a fault. Once, with two of four one-core workers dead, it took 15.6 s. We first blamed the busy machine.

The record says otherwise. Results came at 4, 9.5 and 16 s, in clumps of three or four, and each clump began with a [split run](020-splitting-a-run.md).
One client was asking for split runs, one after another. Each took both surviving workers for up to 6 s, and the sweeps got one turn between two of them.

So the queue was fair by turns, and a split run's turn was the whole cluster. Splitting Kestrel over a small team's eight machines would have stopped everyone else for six minutes.

## Options

| | |
|---|---|
| Leave one core out of a split run while other runs are pending | Not built. The user asked for those workers for their memory. And a dead worker counts as a core until its lease ends, which is just when this fault strikes |
| Charge a split run for its workers' time, so that the next one waits longer | Not built. It is fairer on average, but the longest wait stays the same |
| **A share does not count against its worker's threads** (`7326ae9`) | A share spends 11 to 26% of its time in our code, so most of that core was idle |

## Measurements

Four one-core virtual machines and a server. A 16-host fabric was split over all four, beside a sweep of the same scenario. Old and new ran in turn, three times each.

| | Old | New |
|---|---|---|
| The split run alone, seconds | 23.9, 22.3, 26.3 | 23.5, 24.7, 24.5 |
| The sweep alone, runs a second | 9.8, 10.6, 9.6 | 11.8, 10.8, 11.6 |
| The split run beside the sweep, seconds | 22.7, 22.9, 28.8 | **46.8, 53.7, 53.0** |
| The sweep beside the split run, runs a second | 0.18, 0.17, 0.14 | **6.8, 6.2, 6.2** |

Every split run had the same digest. The two builds also differ in their compiler settings, so the second row shows no gain of this change.

## What it costs

- On one-core workers that have other work, a split run takes twice as long. I had hoped that a sleeping share would always get the core at once.
  The sweep keeps 56% of its speed and the split run 47%, so the cluster does no more in all. What is gained is that nobody stands still.
- A worker's memory may now hold a share and a whole run for each thread. A worker with several threads always could.
- It broke a fault test. A guest used to be free for the next attempt only once it had dropped its old share, and now it could hold both for a heartbeat.
  So a worker that is given a run drops whatever it holds of that run first.
