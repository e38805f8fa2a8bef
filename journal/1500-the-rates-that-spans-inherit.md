# The rates that spans inherit

## The problem

Under DCQCN, one incast can decide a QP's rate for many spans. Those spans start with the fluid model's luck, and the drift does not show that. [A sure mark was wrong](bugs/full-coverage-underrates-a-ring-that-meets-incasts.md) because of it.

## Options

Only the last two were built.

| Option | Why, or why not |
|---|---|
| A span goes on in place of the next while the rates differ | It is exact. But under lasting congestion they always differ, so a large hall would run on one machine for hours |
| A second round of spans, which start with the rates of the first round's packets | It doubles the work, and reaches back only one more span. In the example the rates last for all of the run |
| Keep the fluid engine's gap for unlucky marks | That allows for only two cuts from the line rate, from which a QP soon recovers |
| Small runs are packet runs from the start | A small scenario could then not try out spans on a cluster, and a large run would be as wrong as before |
| **Measure the difference at each hand-over, and let it scale the width** | It costs one more state of the fluid model for each span |
| **An unsure run goes on with packets** | The setting's description already promised it |

## The measure

- Only QPs whose scheme has a timer running count, since feedback corrects the others within round trips. Each is taken 1 ms ahead, so that a quick recovery does not count.
- The slowdowns of a tag's pairs of hosts are sorted in each engine, and compared in that order. Two halls with the same luck in other places thus agree, and two small rings seldom do.
- A pair counts by the square of its slowdown, because a collective ends with its slowest part.
- The difference acts on the tag's traffic until the slowest QP has doubled its rate. The differences of several hand-overs add up as independent errors.

None of these choices was fitted, and no other was tried. In the example, the interval now holds the packet run on all of seeds 1 to 12.
