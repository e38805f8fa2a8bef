# Going on until it is known

## The problem

An unsure verdict [only offered a command](1162-going-on-until-it-knows.md). What stays unsure is a real chance of a timeout, a setting that the fluid model ignores, or the width of an interval, and no further window removes any of those.
But many such runs are not large. The exact runs of `hall-512` have 8.5 to 15 billion transmissions of work, and only those under 2.5 billion were exact by default.

## The decision

A sampled run that has an unsure mark and no sure failure is done again with every packet, in the same folder, if that is at most `max_exact_work`. The default is 20 billion, which takes one core about half an hour.
Twelve such runs then fit into 20 minutes of 32 cores. A run of `hall-16k` has over ten times as much, so its time does not change.

| Question | Choice | Why |
|---|---|---|
| In the run, or in the command? | In the run | The result stays a function of one job, so sweeps, searches, clusters, the library and resuming need nothing new. A command could share one budget among its contenders, but would have to replace finished folders |
| A window that holds the whole run? | No, a real packet run | It has checkpoints and condensed tables, its plots are its own, and the promises are checked on all of it |
| Any unsure mark? | Only without a sure failure | The verdict does not call such a scheme undecided either. Most candidates of a search surely fail, and stay cheap |
| Even with `--coverage`? | Yes | Otherwise the flag would only buy an answer that cannot be used. With 0 the estimate stands |
| Is the estimate kept? | No | One run has one set of figures |

The packet run's checkpoints have a key of their own. If one exists, a resumed run makes no estimate.

## What it gains

All 22 cases of [journal 962](962-expected-failures-of-the-estimates.md) whose sampled interval has no end now give the packets' figure, if a limit is near it. Their estimates are as far off as before. [Journal 1382](1382-widths-and-results.md) has the corpus.

## What it does not do

- A run of over 20 billion still gets only the offer. Raising the setting makes it go on.
- A run knows nothing of the other schemes. So two that both pass, with a lead that lies within their intervals, stay estimates, and the command offers their packet runs.
- A search near its limit now has many exact runs, and each can take several times as long as its estimate. We did not time a whole search.
- The packet run uses the memory that was set aside for the estimate. We did not check that this always suffices.
- The progress of such a run begins again from 0, and its `wall_seconds` leave the estimate out.
