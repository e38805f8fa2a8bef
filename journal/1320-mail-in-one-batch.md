# Mail in one batch

## The problem

[Journal 1142](1142-steps-on-many-threads.md) found that the same packets take twice the work on 32 threads, and blamed the mail. [Timers](patches/1320-timers.patch) on 32 idle cores of a virtual AMD EPYC showed why it is dear there.

- **A cache line takes 120 to 400 ns to pass between two cores,** and 400 for half of all pairs. The cores lie on two sockets, and the host moves them, so no order of threads can keep neighbours together.
- **A step of `hall-rings` had 12,000 mailboxes,** each with a lock that both ends wrote, and a list that both ends wrote. A switch wrote straight into lists that another core had just read, so its own loop waited for them.
- **Each partition had its own** table of all nodes, sorter, scratch space and free packets. That is 288 copies of each, of which a core touched nine in a step.
- **Receivers gather packets and senders run out,** because one ACK covers many. On `hall-quiet` the allocator and its locks took 3% of all samples, which is 9% of the work.

## The design

- A partition puts all that leaves it in one list, which its thread lends it. It then sorts that by recipient into one batch (`engine/threads/exchange.rs`). A recipient only reads.
- The thread also lends the sorter, the scratch space and the free packets, and all partitions share one table of nodes.
- Threads pass spare packets to each other 512 at a time.
- Out-of-band events cross partitions by value, as they already did within one.
- Steps with little work get fewer partitions, because a task costs a few microseconds whatever it does.

Moving an item out of a batch without writing to it takes `unsafe`. It is confined to the exchange, whose interface is safe: a party has one endpoint, and that sends and receives once in a round.

## What it gains

These are seconds on 32 idle cores, once each, with 32 threads throughout and the tiers taking turns. The first four changes were not timed apart.

| Load | Before: steps | Work | Collecting and sending | After: steps | Work | Collecting and sending |
|---|--:|--:|--:|--:|--:|--:|
| `hall-rings` | 0.75 | 20.4 | 3.4 | 0.68 | 18.7 | 4.0 |
| `hall-alltoall` | 1.83, and 2.81 on another machine | 29.7, 33.3 | 3.5, 4.0 | 1.23 | 22.6 | 3.6 |
| `hall-quiet`, 25 ms | 1.18 | 14.3 | 3.2 | 0.84 | 10.7 | 3.6 |
| `llama-slice`, 25 ms | 2.31 | 48.1 | 8.1 | 2.09 | 44.7 | 12.8 |
| `moe-slice`, 12 ms | 1.32 | 24.2 | 3.1 | 1.21 | 23.2 | 5.0 |

**The mail did not become cheaper. The nodes did,** since they no longer write to other cores' lines, and the sorting is new work. I had expected a third less work, and it is 4% to 25%.
An entry of 32 bytes still costs 27 ns to collect and 17 to send on 32 threads, and 16 and 10 on four. So the links between sockets limit it, and only smaller entries or fewer cuts would help.

One partition for each thread and tier, in place of eight for each thread, took `hall-quiet` from 1.12 and 1.30 s to 1.05. Three in place of eight made the steps of `hall-rings` 13% longer. The number therefore follows the work of a step.

## What lost

| Try | Result |
|---|---|
| Sorting indices first, so that the batch is written in order | The same time on four threads, with one more pass and one more unsafe line |
| No prefetching for writing while the items are counted | Sending took 1.86 s in place of 1.23 on `hall-rings`. On four threads it made no difference, which is why journal 1142 saw none |
| The caller prefetches the results of finished tasks while it waits for the last six. It is in commit 022186eb | The time between steps stayed at 6 to 10 µs, on three loads |
| An allocator with 32 arenas that returns no memory | 1.13 s against 1.12 on `hall-quiet` |
