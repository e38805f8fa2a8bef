# A report whose memory stays flat

## The problem

[031](031-around-the-packet-loop.md#a-report-on-a-long-run) streamed the long tables, but the command's peak still grew with fabric time.
I measured it again on 64 hosts, with the same load for 0.1, 0.4 and 1.6 s. It rose from 195 to 521 MB.

Nearly all that grew had one shape: take something of each row, sort it, and go through it once or twice.

| Sorted | For | Bytes for each |
|---|---|--:|
| Slowdowns, of all messages and again of an episode's victims | Exact percentiles | 8 |
| When each message outside reads and collectives was outstanding | Throughput by tag | 32 |
| Those messages again | The plot of bystanders | 24 |
| Messages that may be part of an incast | Fairness | 24 |
| Pauses, in five ways | The check, the film, the plots of paused ports | 8 to 32 |

The tables of pauses, drops and incast readings were also always held, and so were the points of each plot before they were thinned.

## Options

| Option | For and against |
|---|---|
| A sketch for percentiles | It changes answers. Rejected on paper |
| Narrow each percentile down in further passes over the table | Needs no disk. But it serves only the first line above, and pooling seeds would read every run again. Rejected on paper |
| Rely on rows coming in order of time | No sorting at all, but a table that another tool has rewritten would be judged wrongly. Rejected on paper |
| Map the lists from a file | The least change, but mapped pages count as resident, and it needs `unsafe`. Rejected on paper |
| **Sort in batches, put them aside on disk, and merge them while reading** | One idea for every line, and a short run takes the same code with one batch. Built: `18ba805` |

That is `records/pile.rs`. A pile holds 19 MB if its table is held, and 2.4 MB if it is streamed. The crates that sort on disk give one pass
over the result. Here it is read several times, searched, cloned and added to, so it is our own, on `itertools`' merge.
A percentile is found by halving the range of values and counting, in each batch, those under the middle.

## What it came to

Peak resident memory in MB. Each is a single run of a quick build, on 12 cores that others were using.

| | Messages at 16× | Pauses at 16× | Before: 1× | 4× | 16× | After: 1× | 4× | 16× |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `run --threads 2`, `hpcc` | 12.2 million | 54,000 | 195 | 206 | 521 | **157** | **165** | **168** |
| `run --threads 2`, `pfc-only` | 12.2 million | 495,000 | 201 | 228 | 527 | **159** | **167** | **201** |
| `report`, `hpcc` | 12.2 million | 54,000 | 320 | 351 | 724 | 230 | 269 | 280 |
| `report`, `pfc-only` | 12.2 million | 495,000 | 320 | 384 | 813 | 258 | 266 | 292 |
| `report`, many pauses | 7.3 million | 3.1 million | 256 | 423 | 703 | 244 | 257 | 429 |
| `report`, Kestrel under `dcqcn` | | | 245 | 449 | | 244 | 317 | |

The load has a ring of 16 ranks doing 800 all-reduces of 64 kB, 200 reads of 16 × 200 kB, and 20 hosts sending 4 kB messages at 6% load, for each 0.1 s.
The queue limit is 200 kB. "Many pauses" has a limit of 10 kB, 700 reads and 1% load, under `pfc-only`. Kestrel at 4× has 1.6 million messages and 271,000 pauses.

What `report`, `explain` and `check` print, and `report.html`, were compared byte for byte with those from before. They were the same for every report above, for
Kestrel under both schemes, and for five other shipped scenarios with two seeds. A test demands the same page from one run held, and streamed through piles of 250 bytes.

| Cost | Before | After |
|---|--:|--:|
| `report` on Kestrel, both schemes: median and range of 7, s | 0.34 (0.28 to 0.56) | 0.32 (0.28 to 0.36) |
| The same for 486,000 background messages | 0.17 (0.16 to 0.19) | 0.16 (0.11 to 0.19) |
| CPU of `report` at 16×, `hpcc`, s | 53 | 54 |
| The same with many pauses | 41 | 52 |

So short runs are no slower, and no faster. A long run also needs disk for as long as its report lasts: the bytes in the first table.

## What went wrong

- The first version took about a third more CPU on the 486,000 messages. Comparing two arrays is a call to a loop, and outside the kernel it topped the profile. The pile now has its own comparison.
- I looked for one thing to cut from Kestrel's report, and found none. The kernel's clearing of fresh pages is 28% of its CPU, and no other function is over 4%.

## What still grows

- **Pauses: 60 to 90 bytes each**, from the rows above. 44 of those are blame's lists: each pause, its place in its lane, its reason and its episode (`c4cb2ec`).
  One pause's reason is another, earlier or later, and chains and cycles have no bound in time. So they cannot be cut into chapters and keep the same answer.
  Paging those lists from disk would do, but puts a cache under every search of a short run too. It was not built.
- From the code, and too small to see here: under a byte for each message (the check's set of ids, and Parquet's footers), one or two hundred for each read, iteration and episode,
  and more for each connection. Connections stop growing once every pair has one, unless each message gets its own.
- Messages that fail are held by the check until its end. The journey of the slowest message holds all that was under way beside it.
