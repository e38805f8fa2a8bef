# Around the packet loop: start-up, records and the report

## The problem

On 32 cores Kestrel lasts a few seconds, so whatever one thread does before, between or after counts. And the report held every table in
memory: 1.6 GB for a run ten times Kestrel's length.

**These figures come from a machine that was shared, at load averages from 50 to 400.** So they are CPU times, counts and sizes. What each change
takes off the wall time of a quiet run was not measured; `scripts/bench` gives the total. Up to `52598ee`, the tables,
`report.html` and `explain` were compared with those from before, and were the same byte for byte. Both of Kestrel's digests stand.

## Serial stretches

| Found | How it showed | Done |
|---|---|---|
| Flow files, column encoding, dealing the load and tracing paths each ran on one thread | | Side by side: `fa5eac5`, `2a7be8f`, `d740029`, `9e9d10d`. Not timed one by one |
| The check of deliveries put every message in one hash map | The largest entry in the report's profile | It reads both tables together, and forgets a message once it is paired: `af5ea31` |
| Nine waits for the disk, one after another, and two more for each input file | `strace`: 0.58 s before the first packet, on a busy disk | One before the run and two after it. Input files are copied beside the run: `2dd7931` |
| One thread joined the shards' records, made every row, and flushed the tables in turn | From the code, and a profile by thread | Five tables side by side, from batches of 131,072 records: `791a27e` |
| Walking 500,000 connections; indexing 510,000 queue samples | 250 and 50 ms of one thread | In groups, side by side: `2833003` |

The promise about status stands. A folder appears only once its `incomplete` summary is durable, and `finished` only once the tables are.

On one thread, 1.2% of the CPU time of `clos2048-mixed` is outside the packet loop. For `uneven-chains`, with its 500,000 messages, it is 13%,
two thirds of that in the report. Most of it runs on all cores. What did not was reading the file and listing its flows: 0.14 to 0.39 s, at least half of it in the kernel.
[036](036-flow-files-outside-the-loop.md) goes on from there.

32,768 hosts took 5.5 s to start on 6 starved threads, which was 0.8% of a run with an eighth of the load. Nothing was changed there.

## A report on a long run

| Option | For and against |
|---|---|
| Hold every table | Fastest. 400 bytes a message |
| Explain only the worst stretch | Bounded, but a long run would get a poorer answer. Rejected on paper |
| Stream every table, always | One way of working, but a short run would decode its messages for each of ten passes. Rejected on paper |
| **Hold a table if it is short. Otherwise stream it, and explain a chapter at a time** | The same answer. Built: `af5ea31` |

Pauses stay in memory, so blame is still traced over the whole run. What lies behind one pause needs only the messages and queue samples of
that moment, and the first message of each connection, which decides its path. A test gives one run both ways and demands equal results.
The one known difference: a message that failed seems to last until the next one in the chapter ends.

`fabric-bench report`, under `dcqcn`:

| Run | Peak before | After | CPU before | After |
|---|--:|--:|--:|--:|
| Kestrel: 397,275 messages | 202 MB | 172 MB | 1.6 s | 1.4 s |
| Ten times as long: 3,972,968 | 1,630 MB | 366 MB | 16 s | 25 s |

So it still grows, by about 55 bytes a message on this load: exact percentiles, pauses and connections. The extra 9 s are under 1% of that run's CPU.
The simulation itself does not grow: it had reached 575 MB in the first tenth of that run's wall time, and ended at 589 MB. That was with
checkpoints, and before the change below. [039](039-a-flat-report.md) takes away most of the growth.

## The allocator

A short run's peak was 181 MB under heaptrack, and its heap only 111 MB. glibc keeps what each thread has freed, and rows and reports are made on many threads.

| An eighth of Kestrel's load, `dcqcn`, 24 threads | Peak | Page faults |
|---|--:|--:|
| Only `malloc_trim` and a limit, before the report (`8917963`) | 282 MB | 91,000 |
| Blocks over 2 MiB go back at once, and so do heap tops over 4 MiB | 219 MB | 89,000 |
| **1 MiB and 2 MiB** (`47b3d08`) | 195 MB | 107,000 |
| 1 MiB and 128 KiB | 149 MB | 119,000 |

Their CPU times could not be told apart. The last would have the packet loop's threads shrink and grow their heaps most often, so the one before was taken.

I expected huge pages to speed the report up. With mimalloc they cut its page faults from 43,000 to 3,000, and its system time *rose* from 0.2 to 0.5 s,
with a third more memory. Without huge pages mimalloc's peak was glibc's.

## Where memory stands

| Whole command | Peak | Must, aim |
|---|--:|--:|
| Kestrel, `hpcc`, 16 threads | 187 MB | 500, 250 |
| Kestrel, `dcqcn`, 16 threads | 291 MB | 500, 250 |
| 32,768 hosts, `hpcc`, an eighth of the bytes in as many messages, before the allocator's change | 2,056 MB | 8,000, 4,000 |

Both Kestrel runs were slow enough to take checkpoints. `dcqcn` misses the aim while it simulates, not in its report.
