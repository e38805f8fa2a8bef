# Where the time of the main job goes, with one pool of cores

## The question

Do the twelve sampled runs of `hall-16k` and their verdict now take under 20 minutes on 32 cores, and where does the time go? The method and the machine are those of [journal 1260](1260-where-the-time-of-the-main-job-goes.md).

## A run that did not end

With the pool, sleeping QPs and the faster pass, all twelve runs began at once in 62 GB. After 715 s five had ended and the passes of the others were at least 81% done, in at most 55 GB when we looked. The run then hung in [an extent hook](1341-the-memory-of-estimates.md#huge-pages) that was dropped for it.
