# A search in few, wide rounds

## The problem

`advise` had no answer for Kestrel on a real switch after 15 minutes on 32 cores. On a 512-host version it took 18 batches of 3.6 runs each, and the runs with 16 split QPs took 73% of the time.

## What changed

The driver had a batch for each question: further seeds, removals, other steps, cheaper purchases, cheaper candidates and the confirmation. Now one round has all of them.
A confirmation keeps no loop of its own, but says what it needs next. Its rules are unchanged, and no seed confirms two candidates.

| Step | Hosts | Runs | Rounds | CPU-s | What was wrong |
|---|--:|--:|--:|--:|---|
| Wide rounds, and candidates priced by the census | 512 | 123 | 12 | 1,912 | Seed 1 was easy, so six candidates passed by luck. The pass had 8 changes and lost one in each round. It had 8 QPs, although 4 passed too |
| A hard first seed, removal of whole remedies, each remedy once first, the quicker of equal passes, and [stopped runs](232-screening-candidates.md) | 512 | 78 | 7 | 635 | The engine was faster too, so only the counts compare |
| The same | 2,048 | over 49 | over 3 | over 4,194 | Stopped after 150 s on 32 idle cores, 87% busy. Spraying passed first, and got 8 seeds that a cheaper answer would have made needless |
| A first round on standard hardware, split QPs ranked with spraying, priorities without weights, and no seeds beside cheaper tiers | 2,048 | **45** | **5** | **1,632** | |

The last row is on 6 threads of a very busy machine. It has 6.6 G transmissions and 79 M messages, and prints its answer after the third round. The changes within a row were not measured apart.
They were made while looking at Kestrel, so the puzzles below are the only test on other inputs.

I guessed that failing candidates would be the cost. Passes were: each needless change costs a round of dear runs that all pass.

The default budget rose from 200 to 400 runs, because wide rounds spend more runs on the same number of decisions.

## Drawn puzzles

These are the first puzzles of `bench/puzzles.py --hosts 128`. Commit 578639dc solved all of 16, and the time ended before the new search had run the rest. Larger ones were not run.

| Search | Solved | On standard hardware | Runs | Rounds | Transmissions | Messages | New seeds that failed |
|---|--:|--:|--:|--:|--:|--:|--:|
| 578639dc | 10 of 10 | 8 | 765 | 169 | 2.36 G | 75 M | 1 of 100 |
| Now | 10 of 10 | 7 | 1229 | 126 | 3.04 G | 47 M | 1 of 100 |

In puzzles 6 and 8 the old search found 16 split QPs, and the new one ended with special hardware. The likely cause is the limit on a candidate's cost, which holds while something dearer passes.
