# Files as people save them

**Problem.** Fourteen scripts showed ordinary files that were refused, or questions that could not be asked. Flows and faults had a CSV reader each, and the
one for faults compared its header as one string.

**Choice.** `scenario/csv_table.rs` reads both. The header is the first of 20 lines that names two known columns under some separator. That one rule finds the
separator, and skips a title or Excel's `sep=;`. Flows are still parsed in parallel chunks.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is `1.0` whole? | In CSV files and size distributions | Everywhere. ns3-rdma's flow files have a start time where HPCC's have bytes, and would be misread |
| What is `1.000`? | Refused | One, or a thousand. Either is a silent error of 1,000 times for somebody |
| May a file of faults lack `for_ns`? | No | Yes. A column called `for_us` would make every fault last for ever |
| How is ns3-datacenter's topology told from HPCC's? | By the place of the first delay | By four fields on the first line. HPCC's reader allows a switch's id there |
| How is YAML read? | By the events of `yaml-rust2` | By lines, which misses flow style and JSON. As a tree, whose aliases can grow without bound |
| Where are a job's collectives tabulated? | In `export RUN nccl-tests` | In every report, which would take a third pass over the table `operations` |

**Cost.** There are two new libraries, `encoding_rs` and `yaml-rust2`. A column such as `Priority` was ignored with a warning, and is now read.
