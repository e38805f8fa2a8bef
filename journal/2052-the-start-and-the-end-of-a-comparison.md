# The start and the end of a comparison

## The problem

The crowded hall's verdict came 48 s after its last run had ended, and the cores were idle for 72% of that. Its work was 36 CPU seconds for each run, but memory let only a few runs be read at once, and much of each analysis has one thread.
The runs themselves ended over 18 minutes, and the last nine over three. At the other end, the first pass began after 6 s, of which 3 were on one thread.

## Each large run is analysed when it ends

A cluster's workers already send an analysis with each run, and the verdict takes that in place of the tables. A run on this machine now makes the same one, if it has ten million messages or more.
One analysis may be under way for each six cores, as far as the other runs leave memory. A run that finds none is read at the end as before.

It costs a timeline for every seed, since nobody knows yet which one the report will plot. With two runs of the short hall, the report came 2.1 s after the last summary. **The whole hall's tail was not timed with it.**
What remains there is one run's analysis, which took 3 s on the first 1.5 s of the hall and grows with the tables.

## Work on one thread

Each is from one or two tries on a crowded machine.

| Change | Before | After |
|---|--:|--:|
| The search for the longest round trip skips a sender if a bound shows that it cannot lengthen that. Cables of many lengths had left it a million pairs for each large job, in each of the four builds that load a scenario. `describe` of the hall, in CPU seconds | 7.8, 8.1 | 3.5, 3.5 |
| The search for valleys begins at one of the leaves that reach the same switches. The gaps of a run ask for it twice for each set of links that are down | 540 searches | One for each pod and plane, and each leaf that has lost a link |
| Three passes over all transfers take their groups side by side, and paused paths have up to 29 shards. `report` of the first 1.5 s of the hall, in wall seconds at a load of 96, for the same CPU time | 12.6 | 8.6 |

`verdict.json` stayed the same on two halls, but for the name of the build that judged.

## What is left

A sampled run works out its shares of time paused twice, for its estimates and for the verdict. That is the largest part of an analysis, and the search for its worst queue has one thread.
Of several equal shares the first one counts, so dividing that search needs care.
