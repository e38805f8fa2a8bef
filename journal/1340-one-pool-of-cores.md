# One pool of cores

## The question

[Journal 1260](1260-where-the-time-goes.md) found that the twelve sampled runs of `hall-16k` take 1,727 s on 32 cores, and that their work alone would take 850 s.
Does one pool of cores for all passes and windows close that gap, and do all twelve runs fit into 62 GB? That needs 32 cores which do nothing else for 20 minutes, so it is asked of a borrowed machine.
