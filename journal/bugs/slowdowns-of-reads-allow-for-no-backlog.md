# The slowdowns of reads allowed for no backlog

## How it showed

A check of [the allowance for backlogs](../2031-backlogs-of-reads.md) found it. Four ranks of an all-to-all answer reads of 4 kB. The marks of their times were unsure, but those of their slowdowns were sure and wrong under both estimates.

| Case | Packets | Estimate | Mark |
|---|--:|--:|---|
| `nscc`, 500 reads, `slowdown_p50` under 15 | 4.2 to 5.3 | 76 | Fail |
| `hpcc`, 450 reads, `slowdown_p99` under 65 | 80 to 100 | 19 | Pass |

## Cause

Waits on a QP widened only the percentiles of a read's or a write's time. A slowdown is such a time over a constant, and kept its plain width.

## Fix

The core of a load's `slowdown_p50` or `slowdown_p99` is stretched by the factors that waits give to the same percentile of its reads or writes. That holds for waits behind another load's long message too. No figure changes.

It costs sure marks: a slowdown is now unsure about as often as the time of the same reads. Flows and background messages still have no such allowance.

## Test

`contradictions::slowdowns_of_reads_allow_for_the_backlogs_that_their_times_do` in the tests of `fabric-sampled`.
