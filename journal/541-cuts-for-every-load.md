# Cuts for every load

## The problem

`advise --survive link` aimed its cuts at the load that had the worst figure without a cut. But a timeout of 67 ms makes any load the worst.
Where no cut could be aimed, it added a timeout to some metrics and passed the others through a default arm. In outside trials, a quarter of 80 single cuts failed two confirmed answers.

## The rule

Each metric names the operation whose delay harms it most: the longest, the last or the smallest. Each covered load that crosses a link between switches has such an operation,
and those of the loads with the least room are cut first. If more than four matter, or none can be aimed at, every load's figure gets its own timeout, and the run's figure is the worst of those.
Each requirement is judged by the cut that harms it most, so the prediction for further seeds sees that cut too.

## Options

Only the first was built.

| Option | Why, or why not |
|---|---|
| **Four cuts, and an added timeout beyond them** | A seed still costs at most six runs, on which the budget relies |
| A cut for every load | A flow file may have thousands of tags |
| Always adding the timeout | It would fail loss probes, which real cuts show to work |

## What it costs, and what is left

For a slowdown, a throughput or a fairness, the added timeout is set against the smallest message that was aimed at. That is cautious, and ignores loss probes.
A percentile that is not the maximum of its samples gets no timeout. The cuts are still chosen, and a few seeds cannot rule out a rare one that is worse.
