# Estimates shared a NIC by bytes, so small messages never queued

This bug is [still open](../../known-issues/estimates/estimates-share-a-nic-by-bytes-so-small-messages-never-queue/README.md). One fix was undone, and a second did nothing.

## How it showed

An outside check of the estimates found it. One host writes to 16 others, and meanwhile answers 2,000 reads of 256 B in 4 ms. The read median is 2.2 ms with packets. The fluid and sampled engines said 4 and 7 µs, and surely passed a limit of 200 µs.

## Cause

A NIC sends one packet of each QP in turn. The fluid model's arbiter gave each QP equally many bytes, so the reads had 5.9 Gb/s in place of 0.5.

Large runs had the same mistake twice more. A short message does not wait for its QP's turn, but had the weight of all the steps between two turns. And beside a round that filled the link, short messages had a tenth of it.

## The first try

In the commit "fluid: a NIC is shared by packets, so short messages queue at a busy port", a QP's weight is the mean size of its message's packets. A short message counts only the steps since its QP last sent, and beside a round it has the share of one QP.

The messages of collectives keep their weights. They stand for slices of other sizes, their windows keep them from piling up, and their widths were measured as they are.

| Reads under `dcqcn` | Packets, in µs | Before | After | With long steps |
|---|--:|--:|--:|--:|
| 300 of 256 B | 10 | 4 | 9 | 9 |
| 800 of 256 B | 216 | 4 | 217 | 214 |
| 2,000 of 256 B | 2,249 | 4 | 2,249 | 2,248 |
| 500 of 4,200 B | 805 | 14 | 802 | 802 |

The first form of the fix had two faults of its own.

- A QP whose message is nearly sent keeps its turn. With a backlog of short messages it did so for ever, and only the QPs next to it shared the port. It was made to move to the place whose turn it is.
- Beside an all-to-all under `hpcc`, `powertcp` or `rccc`, packets leave a little of the port free and the fluid model does not. The reads then took 2 to 3 ms in place of 4 to 50 µs, and surely failed.
  [The intervals of their times](../2031-backlogs-of-reads.md) were made to allow for that.

The fix moved a window of `far_off::job_beside_short_bursts_under_hpcc` to where packets have a deeper queue, so its sampled interval had no upper end.
Without the fix, two of four runs whose switches differ by 1 ns had that gap, and with it two of four had.

## Why it was undone

Two checks of the fix found sure failures that packets contradict. The allowance for backlogs then reached only the times of reads and writes, and no slowdown.

| Median slowdown | Packets | With the fix | Before it |
|---|--:|---|--:|
| Reads of 256 B from a rank of an all-to-all, `hpcc` | 1.1 | 283 (81 to 944) | 1.0 |
| Background messages of 1 kB from such a rank | 1.3 | 17.7 (5.7 to 86) | Its interval held |
| Reads of 2 KiB beside a round of writes, with long steps | 1.2 | 49 (14 to 155) | 1.0 |

The same reads as flows ended after 9.8 ms (6.2 to 15.4), in place of 4.0.

The first two rows come from a port that the fluid model fills and packets do not. In the third, a QP's share beside a round counted short and idle QPs as if they sent full packets.
The old bug needs more short packets than a full port has turns for. The new ones took only short messages beside a job under HPCC, or beside a round, and spoiled the figures by which schemes are ranked. So the old bug was not the worse one.

## The second try

In the commit "sampled: a slower QP also loses the factor of its short packets", the allowance for backlogs slows a QP by that factor too, which is 16 here. The fluid interval stayed at 0 to 18 µs.
The allowance scales the time for which a QP is busy beyond the round trip of a full packet. These reads have a slowdown of 1.02 in the fluid model, so it has next to nothing to scale.

## What is left to try

The pass could count, for each port, the QPs that keep it busy. A load whose QP posts more packets than it then has turns would get a gap for all its times and slowdowns. That changes no figure, and is safe whether or not packets leave room at the port.

## Tests

The script of the known issue shows the bug. `contradictions::slowdowns_of_small_reads_beside_an_all_to_all_are_those_of_a_port_with_room` and the test after it, in the tests of `fabric-sampled`, have the first and the third case of the table.
