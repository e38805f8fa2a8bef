# One place combines seeds

## The problem

Five pieces of code combined a figure over seeds: the mark, a variant's worst figure, the gap between two schemes, the score, and the typical figure of `compare`. They disagreed
where seeds were of different kinds. Three bugs came from that: an exact worst seed beside estimates, exact seeds that got the error of the others, and two infinite means that counted as a tie.

## The design

`OverSeeds` holds each seed's figure, both ends of its interval, and what finished. An exact seed has both ends at its figure. It gives the typical and the worst figure, and `Gap::between` takes two of them.
Verdicts, `compare`, sweeps' pages, `tune` and `advise` all go through those.

## Seeds that do not finish

These rules were weighed, on paper, for two sides that both have such seeds.

| Rule | What speaks against it |
|---|---|
| Drop those seeds | One side may lose a read on 1 seed and the other on all 10, with equal figures for the rest |
| The side with more is the worse | With 2 against 1, which is luck, a scheme that is five times as fast on the other eight would be behind |
| The count decides if it is more than luck, or if nothing else differs. Otherwise what finished decides | This was chosen |

The count is tested as broken promises are, by the exact test in `mishaps.rs`. That also makes a lead sure if only one side is unfinished on, say, nine seeds of ten. Before, that took all ten.
Estimates never give a sure lead by their count, since they cannot tell whether a load finishes.

## What it costs

Nothing that was measured. The tests of the verdict's error rates and of the ranking pass unchanged.

## The guard across interfaces

`marks_agree` draws a scenario with faults, an engine, a number of seeds, and limits near the figures. It demands the same marks of `run`, `report`, both sides of `compare`, a sweep's verdicts and table, and the pages.
Its first form also gave the estimates freezes and pause storms, which they refuse by name, so five of its twenty cases had no marks to compare. Estimates now get isolations and crashes in their place. Python shows the command's own verdict, and is not drawn.
