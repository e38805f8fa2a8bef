# Runs that move

## The problem

The cluster had three ways to deal with a long run, and each left a case open. A review tried them on loopback.

| Mechanism | What it left open |
|---|---|
| Checkpoints every 120 s | A worker that was killed at 100 s lost all 100 s, and so did one that got SIGTERM |
| Suspending a sweep's process for an interactive run | One long `run` kept a colleague's tiny run waiting for 43 s, and sweeps never gave way to each other |
| Backup attempts at slow runs | They began from a checkpoint that was up to 120 s old, and doubled the work. Workers that joined late made 8 duplicates and took no run. Two outages of three workers used up a run's six tries |

A run gives one result anywhere, so all three are one operation: store a checkpoint, end the attempt, and let the next go on.

## The roofline

With free moves, runs of work w1 ≥ w2 ≥ … on cores of speed s1 ≥ s2 ≥ … cannot end before the largest of (w1 + … + wk) / (s1 + … + sk). Giving the fastest cores to the runs with the most work left
reaches that bound, but takes endless moves. Without moves, five equal runs on four cores take 1.6 times the bound, and twelve on eight take 1.33 times. So moving only to idle workers cannot meet the goal of 1.25.

A move costs a checkpoint and a start. On one thread of a development build, the command stopped 0.3 to 0.5 s after the signal for a star of 9 hosts, and 1.7 to 2.0 s for Kestrel. Kestrel's checkpoint had 25 MB after 8 s, and resuming
from it took between 0.3 and 1 s. A local stop also finishes the tables. A worker needs none, so it ends the process as soon as the checkpoint is published.

## The design

- **An heir is a second attempt.** The transaction that opened a backup attempt now opens the heir, so two servers cannot both move a run, and the stored records keep their form. The first attempt sees that it has an heir, and hands on.
  We considered ending the first attempt and letting the queue place the run. Any free worker could then take it, the slow one included, and a hung process would need a mechanism of its own.
- **A short run shares the lender's core.** Moving a large run for each of 50 colleagues' tiny runs would leave it no time to simulate. So the borrower starts beside it, and the lender moves only once the sharing has lasted as long as the move would.
  That costs at most twice the better of the two choices. Cores are a signed count, so no permit has to pass between attempts.
- **Shares go by usage.** Counting runs cannot share one core between two owners. Turns by the age of attempts fail too: an owner of short runs would get one run in each turn. Each server keeps a fading sum of each owner's cores.
- **Only a run that would hold its sweep up moves.** That is least-laxity scheduling, with a margin so that two runs do not swap back and forth.
- **Speed is a core's speed times the share of it that runs get.** The first comes from a small event queue, timed in trials of about 0.1 ms, and the second from the CPU time of runs of one thread.
  A run's own rate of progress would not do: it cannot be compared between two runs, and an idle worker has none. The trial does not see caches or memory, so machines that differ only in those count as equal.

## The simulation

`server/simulation.rs` gives the real choices and the ledger's real rules 100 drawn verdicts: 2 to 16 runs that differ up to eightfold, on 2 to 4 workers of 1 to 3 cores that differ up to threefold. A move costs 0.75 s and some waiting.
The table has the time over the bound. The shortest run has so much work, and cores do 1 to 3 units a second.

| Least gain, trial factor, swap below, late above | Work 12: median, worst | Work 40 | Work 300 |
|---|---|---|---|
| **2 s, 5, 0.75, 0.85** | 1.30, 1.97 | 1.11, 1.45 | 1.02, 1.20 |
| 2 s, 10, 0.75, 0.85 | 1.32, 1.97 | 1.12, 1.60 | |
| 4 s, 10, 0.75, 0.85 | 1.35, 2.89 | 1.14, 1.52 | |
| 4 s, 5, 0.65, 0.85 | 1.34, 2.89 | 1.12, 1.52 | |
| 4 s, 10, 0.65, 0.95 | 1.35, 2.89 | 1.14, 1.52 | |
| 8 s, 5, 0.6, 0.9 | 1.36, 2.89 | 1.13, 1.78 | |

We had guessed that short verdicts suffer from too many moves, but every stricter setting was worse. Verdicts of under a minute miss the goal, since it takes 2 to 4 s to measure a run.
At first a worker had to be 1.3 times as fast, and the worst case at work 300 was just over 1.25. A difference that is ignored is lost in full, so that factor must be below the goal. It is now 1.2.

## Measured

The figures are in [the next entry](1221-measuring-moves-and-large-sweeps.md).

## Tests that were replaced

- The test in which an idle worker repeats a slow run now has it take over a stalled one. The first attempt is still told to drop the run, and the result is still committed once.
- The test that suspended a sweep's run now checks that the run keeps its process and its one attempt while a short run passes. It stops the process itself to check that a killed worker takes it along.
- The reproduction of two outages waits for two backup attempts, which no longer exist. `two_outages_of_three_workers_leave_a_run_queued` kills three workers twice. An outage in the middle of a move still counts as two losses, one for each attempt.
- The unit tests of backup attempts and of the doubling interval went with those mechanisms.

## What stands in the way

- A run's cost is known only once it has run, and its progress is the share of its payload. A run whose progress is uneven is misjudged.
- Threads are assumed to scale as their number to the power 0.7. That is a guess, and is not measured for each run.
- A very large sampled run still waits up to three minutes between checkpoints.
- A move replays the whole log, and sends it through two servers. A run of hours moves slowly, and so shares its cores with a borrower for longer.
- The client still measures a verdict's runs itself. `AnalysedRun` holds the setup, the explanation, the timeline and the checks, of which none can be serialised yet, and it depends on the requirements and on which runs are plotted.
