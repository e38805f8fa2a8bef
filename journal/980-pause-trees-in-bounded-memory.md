# Pause trees in bounded memory

**Problem.** A run with 2.3 million pauses was admitted under a limit of 700 MB of address space, and its report then aborted. Nothing can count the pauses before a run.

**Two causes.** The known issue blamed the trees, which kept about 56 bytes for each pause. That is only a quarter of the peak. The rest was tables, each of which could take 1.5 GB whatever the limit was.

**Options.**

| Option | Outcome |
|---|---|
| Build the trees one span of time after another | Not built. A pause is traced halfway through its length, so a chain of pauses can leave any span in either direction. Later questions also ask for the pauses of one queue at any time |
| Map the arrays from a file | Not built. A mapping counts against a limit on address space, and needs `unsafe` |
| Keep the algorithm, and put its arrays in a file behind a small cache of pages | Built. The pauses reach those arrays through the external sorter, and the answers cannot differ |

A table may now take at most a sixteenth of the memory that the system allows, which changes nothing on a machine of 24 GB or more. The spans in which each root was pausing also grew with the pauses. Only the earliest one after each incast's start is kept.

**Measured** with `explain` on that run, once each, on two threads of a busy machine. All three printed the same text. The new code was an optimised build with overflow checks.

| | Peak memory | CPU time |
|---|--:|--:|
| 8e71031c, without a limit | 542 MB | 8.0 s |
| Now, without a limit | 588 MB | 7.2 s |
| Now, within 700 MB of address space | 175 MB | 12.5 s |

**What is left.** `FABRIC_BENCH_MEMORY` only admits runs, and does not shrink the report. The test is `the_report_on_millions_of_pauses_fits_where_its_run_did`.
