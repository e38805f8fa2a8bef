# Surviving any one cut

## The problem

An outside check broke answers of `advise --survive link` in six ways. Each earlier fix had added one more kind of target to a list of at most five cuts, and the next check found what the list lacked. Three things were wrong with the method itself.

- Cuts were chosen for each tag, but metrics and timeouts belong to each part of a load.
- A timeout was added only if no cut could be aimed, so a cut that was aimed at the wrong packet excused a long timeout.
- Nearly all cuts came at last packets. A deadlock needs a busy queue and one of a few links, which no five cuts will find.

## The method

1. **Parts.** One pass over the messages finds each part that crosses a link between switches, with the timeout of its QPs and the jobs that wait for it.
2. **A timeout is always added**, for each part, to each required figure that one late message can move. It starts from the part's own crossing messages, so a read that ends early or stays in its leaf adds nothing.
3. **Four kinds of cut take turns**: at a last packet, early, during a drawn message, and anywhere. A run lists up to about 160.
4. **Each seed gets the first four**, and its busiest link down from the start.
5. **A confirmed candidate gets 300 more**, or fewer if runs are long. The last third lie within 33 µs of the cuts that gave the worst figures or lost the most packets. A cut that refutes one candidate is tried on later ones.
6. **A percentile that a cut has moved by a whole timeout** gets a timeout added in every later run.

## Against brute force

I drew 30 scenarios on a Clos of 12 hosts, from seven loads, 15 metrics, three schemes, ECMP or spraying, and several timers. Three were refused, for HPCC under spraying. Each answer was run on its first confirmed seed with each of the 6 links cut at 40 times.

| Method | Answers | That some cut breaks | Whose worst cut is over 10% beyond the confirmed figure | The largest such ratio | Runs, median and most |
|---|--:|--:|--:|--:|--:|
| 265ee6e6 | 26 | 4 | 11 | 27 | 86, 162 |
| Steps 1 to 5 without close cuts, budget 1,200 | 25 | 0 | 0 | 1.06 | 443, 1,178 |
| Steps 1 to 5, budget 2,000 | 25 | 0 | 1 | 1.10 | 443, 1,275 |

`no_cut_of_any_link_breaks_an_answer_on_drawn_scenarios` does the same on eight scenarios, and `SURVIVAL_SEEDS` draws more. The six scripts of the check pass.

## What I did not choose

- **All cuts on every seed.** Twenty cuts on each of 20 seeds cost as much, but they are spent on every candidate that reaches a confirmation, and most of those fail on a seed anyway.
- **Further cuts from whatever budget is left.** The candidate that follows a refuted one would get the fewest, just when luck is most likely. So the budget keeps them back, and an answer that cannot have them is unconfirmed.
- **Adding a timeout only where no simulated cut struck.** That needs proof that a cut made the right QP wait, for each part and metric. The sum is close to an aimed cut anyway: for a checkpoint, the confirmed figure was 1.09 ms and the worst cut gave 1.12 ms. A candidate that the sum refutes still gets one aimed cut, so that the user has a run to look at.
- **Adding a timeout to a percentile if enough operations overlap.** On a large fabric enough always do, though hardly ever on one link. One scenario showed the need for something: the median of four writes was 67 ms under a cut that came only in the last batch of 300. The close cuts are for such cases. With them the search refuted the scenario, and then confirmed adaptive flowlets with the same timeout of 67 ms. Of 1,600 cuts on 20 other seeds, 3 broke that answer, with up to 1.13 ms for a limit of 0.53 ms, though none by a timeout. Step 6 came from this, and the answer now has a timeout of 66 µs too. Only that scenario was run again with step 6.

## What it costs, and what is left

An answer takes about five times the runs. In the scenario with four writes, two candidates failed their further cuts and the budget of 1,200 ended before a third was confirmed, so the default is now 2,000.
A run that was not asked to record paths no longer looks for weak points at all, which saves every passing run with faults or spraying two passes over its messages. That was not timed.

The cuts are still a sample. A limit within about 10% of the confirmed figure can be broken, as the ratio of 1.10 shows, and so can any limit by a cut that is rarer than one in several hundred. The close cuts did not lower that ratio on these scenarios.

Adding the reconvergence to a short timeout is cautious. One all-to-all was confirmed at 0.77 GB/s, where no cut gave under 1.2. I kept it, because [recurring timeouts](bugs/survive-link-misses-timeouts-that-recur.md) have reached that sum, and the manual now says so.

The Kestrel study does not use `--survive link`, and already reports that a failed uplink breaks its advice, so this change moves none of its claims about that.
