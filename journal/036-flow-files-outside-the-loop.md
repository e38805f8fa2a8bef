# Half a million messages, outside the packet loop

## The problem

A flow file of 500,000 dependent messages should take about 1.3 s on 32 cores. Reading it, dealing it, writing its records and reporting on them took about
a second of that, and the command peaked at nearly 1 GB.

**These figures come from 12 cores of a shared virtual machine, and from quick builds**, while "before" is a full release build unless it says otherwise.
Single figures are single runs, and differ by half from run to run. None was measured on 32 cores.

I sampled the command with `perf`, and listed for every 10 or 20 ms how many threads were busy and in what. Then I timed each stage.
The first finding decided the rest: **fresh memory cost more than the work done in it.** In one run of `uneven-graph`, a thread spent the 200 ms before parsing almost
wholly in page faults, to hold a file of 24 MB three times. Straight after another run, when the host may still have had those pages at hand, the same took 20 ms. So the rule was to touch less, to touch it on
many threads, and to let no large list grow by doubling.

## What it came to

Three runs each, in turn, with `--scheme hpcc`. Kestrel is one run of both schemes.

| | `uneven-chains`, before | After | `uneven-graph`, before | After | Kestrel, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Until the first packet, s | 0.21 to 0.29 | 0.14 to 0.16 | 0.39 to 1.29 | 0.19 to 0.23 | 0.04 | 0.06 |
| From the last summary to the exit, s | 0.42 to 0.55 | 0.37 to 0.38 | 0.42 to 0.50 | 0.26 to 0.31 | 0.35 | 0.33 |
| Peak memory, MB | 928 to 958 | 773 to 780 | 820 to 884 | 659 to 667 | 537 | 377 |
| `fabric-bench report`, s | 0.58 to 1.15 | 0.35 to 0.36 | 0.50 to 0.62 | 0.32 to 0.35 | | |

The stops for records in `uneven-graph` took 459 and 472 ms in all after the first change to them, and 227 to 338 ms after the last.
Kestrel's took 988 ms and then 792, summed over both schemes.

**So the goal of 0.35 s outside the loop is missed on 12 cores, by about three times.** More cores will shorten parsing, dealing and most of the report, but not what is listed last here.

Every table was compared byte for byte with those from before, and so were the summaries, verdicts, pages and `explain`, but for wall times. That was for these three loads,
five shipped scenarios, a gzipped file, and a shuffled file that a pause storm keeps from finishing.

## Before the first packet

| Found | Done |
|---|---|
| The file grew by doubling, and was then copied twice | It is read side by side into one buffer, which is both its text and its copy for the run folder |
| Rows were parsed side by side, but one thread copied them into a growing list | Lines are counted first, and each is parsed into its place |
| The largest incast, the next id, the payload and the tags each took passes over 44 MB, some of them three times | `FlowList` works them out once, beside the check for cycles |
| The dealer sorted a million waits on one thread: 260 ms on fresh memory | One pass chains each flow's waiters, also beside that check. All schemes and seeds share it |
| Each line of a host's script had two lists of its own, and its map of waits grew by doubling | Lists lie end to end, and the map has its size from the start |

## The stops for records

The recorder copied every record to sort it, and one thread then paired, hashed and made every message's row. The quiet tail was worse: each of its thousands of
stretches was a parallel job of its own, and threads spent up to 280 ms looking for work.

Now references are sorted, and a stop is one list. Messages are paired in pieces, and only what crosses a piece goes through one thread. Rows, totals, the digest and the
checkpoints' log are made side by side, and a row group goes to its file while the next is encoded.

What is left of a stop is 15 to 20 ms, and one page fault can add as much again. The growing simulation reuses that memory, so it would have had the same faults.

## The report

| Found | Done |
|---|---|
| An index of every hop of every connection was sorted, to answer about twenty questions | Each question looks through the connections |
| Large rows were gathered by threads, and then joined by one | Small references are gathered, and the rows are made in place |
| One pass measured throughput, fairness and operations, and sorted every message to find incasts | Three side by side. A byte for each message rules out those that start alone |
| The check paired deliveries, and then stood still while their order was judged | It pairs the next meanwhile |
| What the simulation had freed was too broken up for the tables, which came on top | It is given back as the report begins: 760 MB became 663 |

Giving it back costs about 0.2 s of CPU, and waiting for it cost 33 ms, which was as much as it saved. So the report does not wait.

## What failed, or was not built

| Idea | Result |
|---|---|
| Let large blocks reuse what small ones have freed (`oversize_threshold:0`) | The report still added 220 MB, and the peak rose from 753 to 821 |
| Make a short note of each record side by side, for one thread to pair, and spell the digest in pieces | Pairing still took 10 ms a stop, and page faults were 40% of the stop's CPU |
| Move each of the clerk's threads to a core that the run has just left. One profile showed only three at work | Stops took 342 to 389 ms with it, and 299 to 335 without |
| Smaller row groups, for more readers side by side | Not built. A long table's footer is read again for each group, so that cost would grow sixteenfold |
| Report on Kestrel's first scheme while the second runs | Not built. The two reports already run side by side, and the later one would still have to be waited for. A busy thread beside a run also [holds up all of its threads](033-threads-in-step.md) |

## What is left

- Most of the peak is now the simulation's: `uneven-graph` has 260 MB at its first packet and 626 MB at its last. Freeing the nodes takes 70 to 170 ms more.
- Still on one thread: the check for cycles and the index of waiters (25 to 80 ms), closing and syncing the tables (30 ms), and pairing deliveries in the check (75 ms or more).
- A file with a quotation mark in it, a gzipped file's unpacking, and the formats other than CSV are still read by one thread.
- A long run's report [still grows](031-around-the-packet-loop.md#a-report-on-a-long-run). It keeps every pause, a slowdown for each message, and some more for each message
  of a flow file or of background traffic. [039](039-a-flat-report.md) measures that, and mends most of it.
