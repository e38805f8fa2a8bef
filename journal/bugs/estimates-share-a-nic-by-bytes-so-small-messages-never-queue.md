# Estimates shared a NIC by bytes, so small messages never queued

## How it showed

An outside check of the estimates found it. One host writes to 16 others, and meanwhile answers 2,000 reads of 256 B in 4 ms. The read median is 2.2 ms with packets. The fluid and sampled engines said 4 and 7 µs, and surely passed a limit of 200 µs.

## Cause

A NIC sends one packet of each QP in turn. The fluid model's arbiter gave each QP equally many bytes, so the reads had 5.9 Gb/s in place of 0.5.

Large runs had the same mistake twice more. A short message does not wait for its QP's turn, but had the weight of all the steps between two turns. And beside a round that filled the link, short messages had a tenth of it.

## Fix

A QP's weight is the mean size of its message's packets (`qp/weight.rs`). A short message counts only the steps since its QP last sent, and beside a round it has the share of one QP.

The messages of collectives keep their weights. They stand for slices of other sizes, their windows keep them from piling up, and their widths were measured as they are.

| Reads under `dcqcn` | Packets, in µs | Before | After | With long steps |
|---|--:|--:|--:|--:|
| 300 of 256 B | 10 | 4 | 9 | 9 |
| 800 of 256 B | 216 | 4 | 217 | 214 |
| 2,000 of 256 B | 2,249 | 4 | 2,249 | 2,248 |
| 500 of 4,200 B | 805 | 14 | 802 | 802 |

The first form of the fix had two faults of its own.

- A QP whose message is nearly sent keeps its turn. With a backlog of short messages it did so for ever, and only the QPs next to it shared the port. It now moves to the place whose turn it is.
- Beside an all-to-all under `hpcc`, `powertcp` or `rccc`, packets leave a little of the port free and the fluid model does not. The reads then took 2 to 3 ms in place of 4 to 50 µs, and surely failed.
  [Their intervals now allow for that](../2031-backlogs-of-reads.md), so all such marks are unsure. Those figures are still far off, and were right by luck before.

The fix moves a window of `far_off::job_beside_short_bursts_under_hpcc` to where packets have a deeper queue, so its sampled interval has no upper end. It is listed as an expected failure again.
Without the fix, two of four runs whose switches differ by 1 ns had that gap, and with it two of four have.

## Test

`far_off::small_reads_from_a_busy_port` in the tests of `fabric-sampled`, and `agreement::small_reads_get_as_little_of_a_busy_port_as_with_packets` in those of `fabric-fluid`.
