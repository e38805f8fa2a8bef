# Saying each thing once

## The problem

After [the first cut](1460-the-manual.md), the manual had 70,358 words beside the generated settings, and the goal is about 50,000. This entry is about the 56,140 that are not on the estimates, the study, validation or the benchmarks.
Each of those pages was read beside the reference of settings, `--help`, the notes that `config` prints, and the list of promises.

## What was done

They now have 40,236 words, as `wc -w` counts them.

| Pages | Before | After | What left them |
|---|--:|--:|---|
| The schemes, fast CNP and CBFC | 10,092 | 4,494 | Tables of parameters, which the reference has. Figures beside papers and simulators, which are now the 3,087 words of `validation/schemes.md` |
| Faults, servers, the model and collectives | 7,259 | 4,600 | Tables of keys, and the exact timers and rare cases of mechanisms that the code describes |
| The cluster, the live fabric, its clients, the web pages, security and checkpoints | 9,225 | 7,103 | The thresholds at which runs borrow cores and move, which are named constants. Flags, and what two pages both said |
| Real configuration | 3,424 | 1,571 | The tables of roundings and of odd scripts, since the command prints each case that applies with its reason. The meanings of vendors' counters |

So a fifth of the reduction is a move, and the rest is deleted. The page on what `advise` may change joined that on `advise`, and the limits of scenarios joined those of files.

Some promises had lost their sentence in the first cut, and have it again. Among them are the 15 s in which a cluster resumes, what cancelling keeps, the error rate of `--seeds auto`, and a pipeline's idle time.
That every preset has room for its headroom was tried again: `describe` accepts all nine with every port in use at 100, 400 and 800 Gb/s, two lossless priorities and 100 m of cable.

## What else was considered

One page for all schemes would save little more than their headings, and the generated table of hardware links to a page for each.
The tables of fields, such as those of the run folder, the verdict and the HTTP API, stayed whole, because programs depend on them.

## What it costs

A reader must follow a link to see a scheme's parameters or its figures, and must run an export to learn how each value is rounded.

The measured errors of `describe` (0.5 to 1.7 times for time, 0.75 to 1.65 for memory) were not put back. Its costs have been fitted again since, so the manual says only "a factor of two", as the command does.
