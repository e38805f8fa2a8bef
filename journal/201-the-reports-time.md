# The report's time

## The problem

After the simulation, `kestrel-split` spent 16 s and `moe-slice` 66 s on one or two cores. A table over 72 MiB was decoded again for each of about 45 passes, and each pass was serial.

## The changes

| Change | Gain |
|---|---|
| Tables of up to 1.5 GiB are held | By itself, 53.8 to 6.5 CPU-seconds on a load like `kestrel-split` (from the profile that began this work). The peak memory of `kestrel-split`'s report is now 1.2 GB, against 0.37 GB |
| The messages that are not slices are copied apart, and passes that ignore slices read only those | These three together: about 6.5 to 4.9 CPU-seconds. They were not timed one by one |
| The other passes summarise each group of rows in parallel, and reads and collectives are gathered once | |
| The checker judges shards of connections in parallel, and repeats the work serially only to name a violation | |
| [Condensing](200-condensed-runs.md) | `moe-slice`: 3.1 CPU-seconds |
| A condensed job's bound comes from its transfers, and not from its plans | `moe-slice`: 3.1 to 0.45 CPU-seconds |
| The critical path reads `operations` backwards, and no longer sorts them on disk | Not timed. It saves 64 bytes of temporary file for each operation |

`verdict.json` and the full text of `report` are the same as before for `kestrel-split` and `llama-slice`.

## On 32 idle cores

Two runs each. "All the rest" is the command less the run's `wall_seconds`, so it includes loading the scenario and closing the tables.

| | Reading, measuring, checking and explaining | All the rest | The command |
|---|---|---|---|
| `kestrel-split` | 0.67 s, 0.38 s | 0.88 s, 0.59 s | 4.6 s, 3.8 s |
| `llama-slice` | 0.65 s, 0.46 s | 0.98 s, 0.74 s | 19.6 s, 15.7 s |
| `moe-slice` | 0.19 s, 0.15 s | 0.34 s, 0.30 s | 27.9 s, 22.7 s |

On one thread, the report of `kestrel-real` under `dcqcn` takes 0.96 s of 25.7 s. That is 1.2 µs a message.

## What is left

The profile is flat, apart from the kernel clearing fresh pages, which took up to 43% on a busy machine. A row of `messages` takes about 200 bytes in memory, and its type is part of the library.
The longest chains on 32 cores are reading (0.11 to 0.25 s), then sorting the messages by connection (0.18 to 0.26 s) beside gathering and walking the slowdowns (0.2 to 0.4 s).
Selecting the two percentiles would avoid that sort.
