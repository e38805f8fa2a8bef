# Joined units and bundles

## The problem

The fluid pass of `hall-16k` has about 1,000 core-seconds, and took over twice that. `mix-4096` had not reached 100 ms after 100 s. The profile was flat: no function had 5% of the time by itself, and nearly every peak was the first touch of a cache line.
So only fewer messages and fewer visits of QPs could halve it.

## The roofline

In 20 ms of `hall-alltoall` with steps of 10 µs, the NICs are due 0.44 million times. They sent 1.9 million messages in 6.1 million visits of QPs, at about 1.2 µs a visit on a busy machine.
But a port of that all-to-all has only three routes. Its 24 QPs are 8 channels to each of 3 peers, and every channel carries the same bytes at the same time. What is needed is one message for each peer and one QP for each route, which is an eighth of both.
In `mix-4096` it is a thirty-second. Its slices take 4 QPs in turn, so it had no [coarse units](191-coarse-units.md) at all, and that is why it took an hour.

## The design

**The workload joins channels.** An all-to-all sends each peer one *joined unit*. A dilated ring does the same for each step of the channels that take one way. A joined message says so itself, so a relay needs no state, and any host can separate it into those of its channels.
A rank that meets anything unusual, such as a failure or a peer that sends slices, makes its thread groups and goes on as before. So ranks of an all-to-all need not agree.

**The NIC bundles QPs.** It opens all the real QPs, so ids and paths stay those of packets, and sorts them by route. Those of one route are stepped as one *bundle*, whose scheme sees the share of one member. A unit is cut into one piece for each route, and arrives with its last piece.
A hand-over gives the members the bundle's messages and state.

| `hall-alltoall`, 20 ms, in millions | Events | Messages | Visits that send | All visits |
|---|--:|--:|--:|--:|
| DCQCN, before | 4.9 | 1.9 | 6.1 | 7.7 |
| DCQCN, joined | 0.7 | 0.4 | 2.4 | 3.6 |
| HPCC, before | 4.4 | 1.7 | 8.8 | 11.1 |
| HPCC, joined | 0.7 | 0.4 | 4.1 | 4.2 |

Joining alone took that slice from 10.1 to 5.6 s under DCQCN, from 25.2 to 9.8 s under HPCC, from 10.5 to 1.7 s when sprayed, and from 9.4 to 2.4 s when trimmed. Two thirds of the visits that are left under ECMP are of the few QPs that cross a spine, each on its own route.
Joining rings took the 12 runs of the table's last row below from 5.5 to 2.4 CPU-seconds. [Journal 1203](1203-the-speed-of-the-pass.md) has whole runs.

## Errors

These are errors in the ends of jobs against one packet run, with steps of 10 µs. A cell has their mean absolute value. The scenarios have two planes of 400 Gb/s unless they have 4 QPs.

| Load | Scheme | Not joined | Joined |
|---|---|--:|--:|
| All-to-alls of 32 ranks, with a stray server in most jobs; 12 jobs | DCQCN | 0% | 1% |
| The same | HPCC | 8% | 4% |
| The same, placed at random on 2:1 spines; 6 jobs | DCQCN | 6% | 5% |
| All-to-alls of 64 ranks with 4 QPs; 2 jobs | HPCC | 48% | 8% |
| Rings with one GPU in each server, protocol Simple; 48 jobs | All four | 11% | 6% |
| Rings with 8 GPUs in each server; 32 jobs | All four | 6% | 8% |

On the corpus's first half, only the runs of over 100 GB change. These are the errors of all its scenarios that ran before, with all the changes since, which include a mended route round dead ends.

| Mean, and nine in ten | Experts' iteration | Their exposed communication | Bus bandwidth of `finetune` | Of `research` | Read p99 | Checkpoint |
|---|---|---|---|---|---|---|
| Before | 0.5%, 1.4% | 3.4%, 7.1% | 5.3%, 18% | 1.9%, 4.8% | 12%, 37% | 2.2%, 6.6% |
| After | 0.6%, 1.9% | 3.9%, 8.9% | 4.4%, 7.5% | 1.7%, 4.7% | 9.4%, 20% | 1.6%, 1.8% |

**Bundles end at their first CNP.** In `hall-41` under DCQCN, congested all-to-alls take half of the experts' iteration. It was 3% too long, and with lasting bundles 9% too short. With joined units and no bundles it is 1% too long, and the pass takes half as long again.
The members of a bundle would each get their own CNPs, and the slowest would hold the unit up. So the members now send later units by themselves. That iteration is then 1% too long, and the sprayed job of [journal 1202](1202-bit-errors-and-rails.md) takes 90 ms in place of 50, where packets take 81.
The slices of all-to-alls cost about as much as before. All other figures for DCQCN here and in journal 1203 are from before this change.

## What failed

| Try | Result |
|---|---|
| Bundles in a lane of their own | A port with two lanes has no rounds, and its turns made queues that packets lack. Jobs with a stray server were up to 49% too slow under DCQCN. So bundles share the lane, and send in every step |
| Two QPs in a step at a congested port, as elsewhere | Two of those 12 jobs were 9% and 20% too slow. With four, none was more than 1% off, at the same cost |
| Joining every all-to-all | Short ones were up to 17% too fast on the corpus. They end before their QPs have become alike, so a channel must now have more than a window to send |
| Joining rings that are too short to be dilated | The mean error of the corpus's small rings rose from 1.9% to 5.6%, and one was 70% too slow under HPCC |
| Joining LL128 rings with one GPU in each server | 36% too slow in place of 4%. Their channels drift apart and hide each other's latency, which one message cannot |

The last three differ from the code by one condition in `nccl/joined.rs` or `nccl/mod.rs`, or by one constant in `lane.rs`.

We guessed that the lock-step of channels would make colliding rings too slow, since each step waits for its slowest path. Under DCQCN it made them more exact: the worst error fell from 93% to 38%.

## What stands in the way

- QPs that cross spines under ECMP each have a route, so only their messages and events are saved.
- The buckets of a data-parallel job are short LL128 rings with one GPU in each server, which are not joined. They now cost the most for each byte.
- Members are whole QPs of about 1 KiB, though they stay idle. Bundles therefore save no memory.
- A report attributes all of a bundle's later traffic to its first member. The links are the same, but a count of the QPs on a host's link is too low.
