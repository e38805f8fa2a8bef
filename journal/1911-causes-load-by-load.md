# Causes, load by load

## The problem

A requirement without a tag is on the worst of all loads. Its suspects were those of the worst load, but its reruns were judged by whichever load was then the worst. So a second load's own miss looked like harm that it did to the first.

## The design

Each tag that misses has an inquiry of its own, up to the worst four, and every rerun is judged by that tag's figure. Reruns are shared between inquiries. The diagnoses are joined, with the worst load's first.

Jobs that share a tag have one figure in a run's metrics. Three ways were weighed for them, and only the last was built.

- An inquiry for each job needs its own reruns without the others, and eight rings would use up the cheap reruns.
- Judging every rerun by the worst job alone loses a second job's cause, which the old rule found.
- Only one step compares a run with other loads to one without. So a rerun keeps the figure of each job, and that step alone uses it. An estimate has no corrected figure for a single job, and so still uses the tag's.

## Two defects

With two defects, mending either leaves the miss, and another scheme may then get by with both. It was blamed. Now all defects are mended together before the routing, the other loads or the scheme are tried, and are put back one by one if that meets the limit.

## Evidence and cost

The campaigns of planted causes pass unchanged. A new one plants a trouble in each of two rings, and allows no other cause. Where the rings have different tags, it demands both. A miss with two defects takes one more rerun, and every further load that misses is examined once more, even if no rerun is done.
