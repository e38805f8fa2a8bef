# What links, queues and routes cost in the fluid pass

## The problem

The fluid model takes 47% of the cores' time on `hall-crowded`. By source line, links and queues had 27% of a pass of `hall-crowded-short` under `dcqcn`, and routes had 5% more.
No line had 2%. The aim was to halve that with equal records. **Links and queues fell by 40%, so the aim is missed.**

Unless a table says otherwise, figures are for the first 50 ms of that hall on one thread, which are 5,000 steps. A sample of `perf` is 0.67 ms. The machine had 32 cores and a load of 30 to 90,
and the builds of a comparison ran at the same time. One build's runs differ by up to a third there, so the samples in the files that changed tell more than the seconds do.

## The roofline

| In one step, of 156,672 links | `dcqcn` | `hpcc` | `sprayed` | `hall-checkpoint` |
|---|--:|--:|--:|--:|
| Visits of QPs that offer | 7,800 | 9,200 | 4,200 | 1,600 |
| Those that pass through queues | 4,300 | 430 | 560 | 1,200 |
| Offers to links | 27,000 | 45,000 | 17,000 | 7,900 |
| Links that get any | 13,000 | 17,000 | 2,000 | 5,500 |
| Additions to the numbers of queues | 8,500 | 1,000 | 1,400 | 2,900 |
| Links that are served | 1,500 | 420 | 240 | 680 |

Under `dcqcn`, 81% of the passages have bytes in exactly one queue, and 54% have at most two batches. Only 1% of the links are served, so the step already visits only what has changed.
A passage cannot be skipped, because its batch draws a place, and the queue's next step depends on it.

A small program measured this machine. A random addition that is prefetched takes 2 to 5 ns, an atomic one 7.5 ns even in the cache, and a miss that is not prefetched 100 to 160 ns.
We allow 4 ns for an offer or an addition, 40 ns for a passage and 60 ns for serving a link. The last two are guesses from their arithmetic. That makes **0.4 ms a step. It took 3.5 ms, and now takes 2.1.**

## What was tried

Each row has the hash of the build before it.

| Change | Seconds before and after, in each pair | Samples in these files |
|---|---|---|
| 1. One list of batches for a QP. Batches of 256 additions that are prefetched as they come. Pause thresholds are checked with the offers | 54.4, 56.0 | Not added up |
| 2. As 1, with link shards in place of atomics, and `HopSet` | 59.6, 59.6 | Not added up |
| 3. As 2, with the loop of `HopSet` inlined | 60.3, 50.9; 82.5, 71.6; 72.9, 72.4 | 26,300 to 18,400; 25,200 to 19,100; 23,100 to 18,300 |
| 4. All congested queues are prefetched after every 512 NICs | 50.9, 52.4 | The misses halved, and the sweep cost as much |
| 5. A queue's hot fields fill two lines. A link ends its step as it is served. A QP prefetches the queues that it last met | 49.9, 42.8; 80.0, 72.3; 60.8, 63.2 | 19,100 to 15,600; 22,900 to 21,200; 17,700 to 16,100 |
| 6. One record has a QP's three changes of a queue. Lists are prefetched for writing. No bitmap says which links are listed | Not timed alone | On two threads, 4,800 to 4,000 in the lists and the link shards. On one, no gain |
| 7. A backlog knows where its first queue's batches end | Not timed alone | It removes a search that had 3% of `hall-checkpoint`, for QPs with bytes in two queues |
| 8. Routes read a table of 16 bytes a port | Not timed alone | The miss on a port fell from 1,010 to 630 |
| 9. Leaves of two planes are told apart without a search | Not timed alone | 1,710 to 1,000 in `path_lengths.rs` |

Rows 1 to 3 are each against the code without any of them. Row 1 is the commit "fluid: a QP keeps one list of batches, and pause thresholds are checked with the offers", whose batches the next commit replaced.
Row 4 is [a patch](patches/2020-prefetch-of-all-congested-queues.patch), and was not taken.

Row 3 on other runs, in seconds before and after:

| Run | Each pair |
|---|---|
| `hpcc` | 65.5, 61.4; 64.7, 64.0; 69.8, 69.3 |
| `sprayed` | 25.9, 27.8; 27.1, 29.4; 25.7, 28.7 |
| `hall-checkpoint`, 20 ms | 8.7, 11.0; 7.6, 8.2; 9.0, 7.3 |
| The same, for row 5 | 10.0, 10.3; 6.9, 10.5; 7.7, 6.6; 7.3, 7.0 |

**`sprayed` lost 8% at first.** The largest rise was in `lane.rs`, where a watch is copied. `Transit::watch` was no longer inlined, and it has since been rewritten. Sprayed QPs share few links, so the old batches had joined four fifths of their offers, which
the lists do not. The samples in our files were equal there. On `hall-checkpoint` the noise hides any gain.

With all of these, and the other changes to the pass that had been made by then, our files went from 26,100 samples to 15,600 under `dcqcn`, and from 4,460 to 3,440 under `sprayed`. The passes took 63.4 and 39.2 s, and 30.0 and 20.2 s, in one pair each.

## The wrong guess

We took the pass to be bound by cache lines, and row 1 was built on that. It read fewer lines and gained nothing, because it had more instructions. Callgrind counted about 1,000 for the links of one visit.
The cost was in the atomics, in a hash table that joined only a third of the offers, and in a branch for each hop of four scans of the route.

## Link shards

A link shard is a fixed part of the links. A thread that visits QPs appends to a list for each link shard, and the shard's thread makes the additions in a phase of its own. So a step has five phases in place of three.
A meter needs no atomic operation and no order among its words, and a shard of hosts no longer takes part in every step because it has a busy link.

We considered three other ways and built none of them.

- A lock for each batch needs no new phase. But with 256 shards on 32 threads, we estimate that the lock would take longer than the rest of a small step.
- An array of sums for each thread needs 32 bytes for each link, class and thread, which would be 1 GB for a million links on 32 threads.
- Counting could be a part of serving, if both directions of a cable had one owner. That needs new numbers for links, and merged links have no single other direction.

## Threads

| Threads | Samples of work | Samples of spinning | Seconds |
|---|--:|--:|--:|
| 1 | 74,300 | 0 | 51.6 |
| 2 | 77,500 | 3,200 | 29.5 |
| 3 | 76,200 | 5,700 | 20.1 |
| 8 | 79,000 | 30,600 | 14.4 |

Each is one run at a load of 45, so threads also lost their cores, and the spinning is an upper limit. Before row 6, two threads had 10% more work than one, much of it in lines that both wrote.
About 1.6% of the work is serial, and most of that sorts records and busy links at the end of a call. On two threads, 16 shards in place of 128 saved 1% of the work and doubled the spinning, so the number stays.

**The checks of physics take 0.2% of the pass,** and the expiry of sums does not show in a profile. Both are as they were.

## Routes

Finding routes again after each change of a fault looked costly. But in the profile of the whole hall, all of routing has 1.1% of the cores' time, with the analysis. So we did not build a test for the routes that a change leaves alone.

## How it was checked

The hash of all records, with the final totals of ports and the checks of physics, is equal before and after on 327 runs. The new build ran on two or three threads.
Of those, 253 are drawn: chains and rings of up to 14 switches and a Clos, with faults, limits of queues, slow receivers, lossy classes, flowlets and spraying.

## What stands in the way

A passage through a queue still takes about 90 ns to settle and 55 ns to offer, and serving a link takes 190 ns. No line of these has 1% of the pass. They are long chains of conversions and divisions, whose rounding decides the records.
Fewer passages would need a QP's batches of several steps to be one, which is a new approximation.
