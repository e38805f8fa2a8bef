# Making a message cheap

`hall-16k` has 2.07 billion messages in one run, and about half as many clear-to-sends. A fluid run of it should take at most 1,500 CPU-seconds. The workload alone took 12,400 instructions for one slice of a
ring with its clear-to-send, and more inside a scale-up domain.

## Method

`crates/scenario/examples/workload_cost.rs` drives the runners of a scenario on a network in which each NIC sends one message at a time. It prints a hash of all records, which stayed the same through every change below.
So did the digests and tables of 66 small packet runs. The figures are callgrind's inclusive counts for `on_timer`, `on_delivered`, `on_acked` and `receive`. They include the C library's allocator, and not jemalloc.

| Load | What it is | Network messages | Their clear-to-sends | Messages in domains |
|---|---|--:|--:|--:|
| Kestrel | One job and one read of `kestrel-split` | 263,357 | 65,024 | 0 |
| Llama | `llama-slice` on 128 ranks | 164,608 | 163,584 | 4,096 |
| Experts | `moe-slice` on 32 ranks, with one layer | 46,976 | 46,976 | 72,960 |
| Hall | A ring and a tree of 64 ranks on the fabric of `hall-16k` | 46,592 | 23,296 | 202,496 |

## What each change gained

Each row is in millions of instructions, and includes the rows above it.

| Change | Kestrel | Llama | Experts | Hall |
|---|--:|--:|--:|--:|
| Before | 1,537 | 2,041 | 2,016 | 4,818 |
| A connection works out its route and sizes once, and is found by arithmetic. A pattern is not boxed | 642 | 1,045 | 1,297 | 3,039 |
| A completion tries the operation under way before it searches all loads. No list is allocated for a call | 481 | 686 | 1,048 | 2,437 |
| Sorted queues replace heaps and trees in a domain. An ACK that nothing waits for wakes nothing | 429 | 638 | 788 | 1,752 |
| The host holds the current operation, and a thread group holds its connections | 327 | 607 | 748 | 1,727 |
| **Gain** | **4.7** | **3.4** | **2.7** | **2.8** |
| With [coarse units](191-coarse-units.md), which change results | 314 | 212 | 183 | 742 |

## Cache misses, and not instructions

After the third change, a profile of the fluid engine on a tree put 21% of all time in one function. Over half of that was on four loads, each of which needed the one before: the connection, its thread group, and that
group's other connections. Above them were the membership, the rank and the operation, each in an allocation of its own.

The fourth change is for those misses. A thread group is now four adjacent cache lines, which are prefetched together. Its gain in time was not measured by itself, because the machine was too busy.
In the first minute of a fluid run of `hall-16k`, the workload then took about a fifth of the time.

The change has a cost. Two operations that interleave take turns at being current, at about 500 instructions for each turn. That is why Llama gains only 5% in the table.

## What is missed

The aim was a few hundred instructions for a slice with its clear-to-send. It is 3,700 on Llama, which is five calls of about 730. Kestrel's slices have four stripes, and take 1,240 for each.

The least that this design needs is perhaps 100 for a call: to decode an id, count it and test a window. The rest is spread thinly. Decoding and finding the connection take 260, taking steps 130, and dispatching
and recording 70. No single fix is left that gains over a fifth.

- An event inside a domain is still boxed, and an exact transfer still looks its connection up in a hash map. The allocator is 6% of Hall with coarse units.
- A `ReadyMessage` is still 80 bytes, of which 24 are the subscribers of a flow.
