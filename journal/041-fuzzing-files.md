# Fuzzing files: the parsers held, and what they let through did not

## The problem

Nothing that a user writes, and nothing in a run folder, may cause a panic, a hang or unbounded memory. There were property tests
for damaged text, but nobody had run what they accepted. [The targets and the limits](../docs/bad-input.md) are in the documents.

## The harness

| Choice | Why |
|---|---|
| Targets are functions in `crates/fuzz`, and `fuzz/` is one binary for all | Clippy and the tests cover them without a second build of every dependency. Only `fuzz/src/main.rs` can rot |
| No sanitizer, and an allocator that fails over 512 MB | I began with the leak sanitizer (`832f42b`), since libFuzzer needs one to see allocations. Over half of a profile was in it, and it needed a nightly compiler. Without it a timeout prints no stack |
| `keys_of` remembers its answers | Making JSON schemas was most of loading a small scenario |
| A scenario that loads is run for 100 ms, then interrupted | A long run is no fault. One that cannot be stopped is |

The second and third together took the `htsim` and `topology` targets from under 50 inputs a second to over 1,300, on a busy machine.

## What failed

- **Two targets tested nothing.** My scenario for CSV and GOAL had a key that only matrices take, so every input was refused unread.
  They had 6,400 edges where `htsim` had 27,700. To be sure of the rest, I looked for each of the importers' 51 refusals in what
  the corpora print. They reach 42. Those missed include limits that need a large file, and a cycle in a schedule.
- **Damaged bytes seldom reach a report.** A whole run folder managed about ten inputs a second, and a damaged table is refused as a
  whole. So `parquet` reads one table and no more, and `cells` writes well-formed tables with impossible values.
- **Coverage guidance lost where inputs are slow.** At 6 a second, libFuzzer spends minutes on inputs of one edit. 533 of those
  found 1 bug. Then I undid any edit that is refused, since it hides the others, and gave the same binary random files of 4 to 12
  edits. 985 of those found 8 more. After the fixes, 3,525 for `cells` and 9,425 for `settings` found nothing.

## What the fuzzer found

| Input | Result | Now |
|---|---|---|
| `nic.give_up_after=1ps` | A timer fired every picosecond, and Ctrl-C did nothing | At least 1 µs |
| A job of many iterations, interrupted | Every unsent message was listed in memory | Over 2²⁴ messages, the tables are left empty. The checkpoint is as before |
| A summary that claims 2³¹ reads | An allocation of 120 GB | Refused if the table has far fewer rows |
| Times and sizes near 2⁶⁴ | Eight overflows, seven of them in the report | Figures over 2⁵⁵ are refused as they are read |
| A pause that ends before it starts | A panic in the explanation | It is in no chapter |
| A message with no such host or connection, or acknowledged before it began | Two panics and the eighth overflow, in `hpcc-fct` | Refused |
| A Parquet page with no values | A panic in the library's decoder | Caught, as an unreadable table |

For the overflows, the other way was saturating sums. That is dozens of places, and every new one is a chance to forget. One bound is
not a proof, though: 512 forged rows at the bound still wrap.

## What it could not find

It never makes a large input, and I make it skip large fabrics, which are allowed and slow. So I tried 1,785 values, for every
numeric key, and 44 commands by hand, under `ulimit -v`.

| Input | Before | Now |
|---|---|---|
| A topology of two links that declares 60,000 nodes | Still loading after 11 s of CPU: every pair of loose hosts was tried | Runs in 0.4 s. A million are refused |
| A topology with no nodes | A panic | Refused |
| 5,000 tables of 100,000 faults each | Out of memory | Refused in 0.1 s |
| 20,000 labels | Still loading when stopped | Refused in 0.2 s |
| Gzip files of 2 to 6 MB that unpack to 500 to 900 | Allocations of up to 12 GB | Refused |
| `records.queue_interval=1ps` | Out of memory before the first stop | At least 100 ns |
| 2³² - 1 iterations | Could not be stopped | Refused |
| `--threads 1000000` | A panic | A ceiling |
| `/dev/zero` as a cluster's file or a summary; a pipe in a run folder | Out of memory; a hang | Refused |

## Why these limits

- **Gzip: 100 times.** The flow files that I measured shrink 3.2 and 3.5 times. A fixed limit low enough to matter would refuse real ones.
  The cost: a huge file of identical rows must be unpacked by hand.
- **2³² messages** is twice a ring all-reduce over 32,768 hosts. **65,536 nodes with routes** leaves room for 32,768 hosts with two links each.
- Two million gzipped flows on 32,768 hosts give the same digest as before. The CSV reader is unchanged, and the others gained a `take` or a
  comparison for each line. I did not time them: the machine was too busy to show so little.
