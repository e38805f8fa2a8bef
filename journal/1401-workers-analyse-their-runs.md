# Workers analyse their runs

## The problem

After the last run of `hall-16k` on a cluster, the client needed [70 s and 9.7 GB](343-sampled-runs-on-many-machines.md), against goals of 10 s and 2 GB. It downloaded twelve folders of 200 MB, and then read all their tables.
Reading one such run takes 17.5 CPU seconds and 3.2 GB (`report`, 8 threads, a busy machine). No function has over 5% of that, apart from the kernel's clearing of pages.

## The options

| Option | Judgement |
|---|---|
| The client analyses each run as it ends | One run alone is over the goal for memory, and moves make runs end together |
| One worker makes the whole verdict | It takes as long there, and the library's `Results` needs the analyses |
| Keep the analysis in the run folder | `report` would gain too. But a folder may come from anyone, and a forged analysis would give a verdict that its tables do not |
| **Each worker sends its run's analysis in the bundle, and the client keeps it in memory** | Chosen. Servers and records are unchanged, and no user's file can take its place |

The analysis has about 70 types. Many already derive serde's traits for users' JSON, which leaves fields out, so they need a second encoding. Borsh has derives with a hook for single fields, and is kept up.
Fields whose JSON is whole, such as the metrics, go as JSON. Borsh refuses a NaN, and the client then reads the tables, as it does for any analysis that does not fit.

An analysis fits if the judging code, the digest and the requirements are the same. Which seed gets plotted is known only at the end, so every worker makes a timeline.
The check of the fourth promise names the copies, which a worker cannot know, so the client renews that one finding. We found that by reading, and the test now changes the copies too.

The client also downloads each bundle while it waits for the others.

## What it costs

- A worker reads its run's tables twice, once for the stored figures and once for the analysis. Deriving the first from the second would save that.
- The client still builds each run's scenario, for its fabric and its description.
- A run with under 10,000 messages gets no analysis.

## The question for many machines

This was written before any machine was borrowed. Twelve runs of the hall need about 60 GB and 100 cores to end within ten minutes, which one shared machine does not have.
How long does a client of 8 cores need after the last of them, and how much memory? The same machines can time a sweep of 500,000 runs with each server on a machine of its own.

## Measured

Those machines were not borrowed, for lack of time, so **the whole command has not been timed on the hall**. A small program judged two real sampled runs of `hall-16k`, each given six times, from their analyses, and made the report.

| On a busy machine, with 8 threads | Time | CPU time | Memory |
|---|--:|--:|--:|
| One run, from its tables | 17.0 s | 17.5 s | 3.2 GB |
| Twelve runs, from their analyses | 7.7 s | 9.0 s | 0.85 GB |

That leaves out unpacking 2.4 GB of folders. An analysis has 24 to 28 MB, and costs its worker about 10 CPU seconds. After the last of 20 runs of `hall-512` [on many machines](1402-five-hundred-machines.md), the client needed 4 s and 0.75 GB.
