# The fluid model checks physics

## The problem

Under trimming, the fluid model passed [four times a link's rate](bugs/bytes-behind-a-trimming-queue-outrun-later-links.md), and nothing noticed. Its one assertion was that a link sends no more than its rate of what it is *offered*. But all links are served at once, so an offer is a forecast, and what QPs then move can differ from it.

## The checks

- **Rates.** A QP adds the difference between what it moves across a link and what the link has counted to a sum of that link. Every 32 steps, the links whose sums have grown go through a leaky bucket. A breach is an excess of four steps' bytes over 102% of the rate. Calm links and rounds cost nothing.
- **Bytes.** When a run ends, no pool, priority group or queue may hold any, and hosts may have received no more than their links have passed.
- **Bounds.** Validation compares each required figure of a fluid run with `best_possible`. That is not done in a user's run. The bound is in `explain`, which the simulation's identity would then have to cover, and it takes seconds for each figure of a large run.

A breach is a gap that leaves every figure open, and spans do not close it.

## What they found

With the forecast mended, 600 small scenarios had no breach, with short or long steps. Two of the 46 halls had one, both under trimming. There, the bytes of a small batch pass or wait whole, by lot. On a full link the lucky draws added up, to 112% of the rate over 32 steps.

| Repair | Result |
|---|---|
| Every difference counts at once as passed on early, or is taken back | The queues that telemetry shows changed. A job beside short bursts under HPCC became 21% too fast, and a read tail fell to half of that of packets. Six tests failed |
| Only an excess beyond one step's bytes does, and time that the link had to spare pays it off | Kept. Those tests pass, and no hall or small scenario has a breach |

We also thought of making each QP offer in the next step what it had moved too much. That doubles the noise in the offers, and a QP that ends never pays. It was not built.

A lane's round is still passed on whole, before a link that it overloads has served it. The link counts those bytes and makes up for them, so the check allows that.
