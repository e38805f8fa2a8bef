# The roofline of the fluid pass's visits

A *visit* is a QP's part in one step: it sends and offers in one phase, and settles in a later one. Nobody had counted them. [A patch](patches/2010-counts-of-visits.patch) to 388a202a does.

## How many there are

The cells are millions. The first three columns are all of `hall-crowded-short`, and the last is the first 300 ms of `hall-crowded`.

| | `dcqcn` | `hpcc` | `sprayed` | `dcqcn`, the long hall |
|---|--:|--:|--:|--:|
| Events of workloads | 52.6 | 51.7 | 47.2 | 98.7 |
| Steps of busy links | 11.6 | 2.7 | 2.5 | 47.5 |
| Steps of NICs | 11.0 | 12.1 | 5.7 | 54.2 |
| Steps of lanes | 19.6 | 21.3 | 10.2 | 91.4 |
| Entries in those lanes | 129.9 | 100.1 | 41.8 | 437.7 |
| **Visits of QPs** | **85.2** | **99.2** | **35.7** | **322.8** |
| that may send for a whole round | 16.6 | 18.2 | 17.8 | 97.4 |
| that may send a turn for several steps | 35.3 | 0.1 | 11.6 | 146.6 |
| that may send for one step | 13.2 | 79.6 | 3.7 | 55.2 |
| that only move bytes in queues | 19.7 | 1.0 | 2.6 | 23.1 |
| that change nothing, at most | 3.6 | 0.6 | 0.1 | 3.1 |
| that send on a route with no congested link | 33.1 | 86.8 | 26.3 | 193.0 |
| that deliver a message | 15.7 | 14.9 | 10.1 | 45.2 |
| that get marks | 29.9 | 0 | 3.0 | 43.5 |

Collectives have nearly all of them. In the first column the experts' all-to-alls have 40%, the dense job's rings 33% and the experts' rings 15%. In the last, the dense job's rings have 70%. Reads, checkpoints and background traffic have 2% in the first.

**We expected many visits to be needless, and at most 4% are.** A QP that waits is not visited, and one at a steady rate on calm links already has one visit for a round. A message has 3 to 7 visits.
Every other visit moves another number of bytes than the last, because a turn has passed, a message has ended, or feedback has changed a rate. Fewer visits would take longer rounds or turns, or larger bundles, which are approximations.

## What one costs

A visit took 720 ns under `dcqcn`, 930 under `hpcc` and 500 under `sprayed`, with its calls of the scheme and its offers. That is on a virtual Xeon at about 2.9 GHz, whose other cores were busy.

[Journal 1203](1203-the-speed-of-the-pass.md) blamed the cache lines. By the code, a visit read 11 lines of its QP to send and 8 to settle, and 2 to 9 of messages in each phase. Its share of its NIC, lanes and links was about 10 more. Three measurements say that those are the smaller part.

- `hall-256` has about 100 visits in a step, so it fits the cache. A visit there still took over 500 ns.
- A loop that changes 12 lines at each of 200,000 random places takes 67 ns for each place, with prefetches. If it also computes for 205 ns, it takes 225 ns. That becomes 273 if it prefetches eight places at a time.
- `callgrind` counts **3,000 instructions and 30 mispredicted branches for a visit**, and 5,600 instructions with the workloads, the links and the set-up. That is on a hall like `hall-crowded-short`, with a sixteenth of its servers.

| Part of a visit | Instructions | Mispredictions, in callgrind's simple model |
|---|--:|--:|
| Walking lanes and QPs to prefetch, with the hosts' | 620 | 9.0 |
| The arbiter | 395 | 6.8 |
| The lane and the NIC | 470 | 3.2 |
| Offers to links, and their meters | 330 | 2.9 |
| Queues of the route, and the tests for congestion | 590 | 6.7 |
| Sending, pacing and arriving | 570 | 2.2 |
| Congestion control, without the scheme | 190 | 0.9 |

## The floor

A plain visit must read a rate, take its share of a link, add to five links, test ten for congestion and move three offsets. We guess that to be 500 instructions and 10 lines, or about 100 ns. The pass is five to nine times above that.
The machine code shows why, and no one place has much of it. A QP has about 25 tests for features that it does not use. Each conversion of a float to an integer takes seven instructions. The arbiter looks at each sender three or four times in a step, since a message
begins or ends in most steps of a lane. [Journal 2011](2011-cheaper-visits.md) has what was gained.
