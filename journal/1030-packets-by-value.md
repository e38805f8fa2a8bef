# 1030: Packets by value lose, so they stay boxed

## The problem

The prototype of a flat core passes packets by value, in 24 bytes. Ours is a boxed cache line, and an inbox holds pointers ([320](320-inboxes-of-two-words.md)).
On `hall-rings` under DCQCN, 30% of the switches' loop and 35% of the hosts' loop were spent on loading that line.

## What was built

[The patch](patches/1030-packets-by-value.patch) applies to 08be59b7. It kept the digests of the seven runs below. The test suite was not run on it.

- A packet takes 56 bytes, and its entry in an inbox one line. Only telemetry and the rare fields stay boxed.
- All inboxes share one array, in chunks of 15 entries. The chunk that was freed last is used first, so a node should write into memory that the node before it has just read.
- No inbox is sorted. Keys of one word are, and the node reads its packets where they lie. Those that are not yet due are copied back.

## Measured

Both builds shared one core of a machine with a load of 600, on one thread. These are CPU seconds of whole runs, with the set-up, and each pair ran once.

| Run | Boxed | By value |
|---|--:|--:|
| `hall-rings`, DCQCN, 130 µs | 21.1 | 22.8 |
| `hall-rings`, HPCC, 100 µs | 23.3 | 26.7 |
| `hall-gradients`, sprayed, 300 µs | 16.4 | 17.5 |
| `hall-gradients`, trimmed, 300 µs | 13.3 | 13.7 |
| `hall-alltoall`, DCQCN, 700 µs | 27.1 | 28.5 |
| `hall-quiet`, DCQCN, 30 ms | 12.9 | 15.5 |
| `kestrel-pinned`, DCQCN, 5 ms | 5.4 | 6.8 |

The profile of `hall-rings` shows why.

- **The compiler takes a packet apart.** It has 17 fields, and each hop moved many of them one by one, through the stack. The switches' loop lost its cache miss and was no faster.
- **The miss moved.** Listing the due packets took 11% of the run, where sorting had taken under 5%. Half of that was waiting for the next chunk's link, and for its entries.
- **A packet that is not due is copied again**, in 64 bytes where it was 16.

I had guessed that reading chunks in order would gain a tenth. The guess ignored that the prototype's packet is three words, and that its fixed windows leave nothing over.
Our windows vary, so an inbox cannot be divided by window when it is filled.

## What is left

This was one untuned build, so it does not show that no design by value can win. Three were not built.

- Packets could be passed by reference into the chunk, and the next node's chunks be prefetched. I estimate a gain of a tenth of the packet loop on the hall, and a loss of 5% on fabrics that fit the cache.
- An entry of 32 bytes could hold a copy of the 16 bytes that a switch reads. A packet that neither waits nor collects telemetry would then be touched only by hosts. This is the most promising.
- The trailer could travel without an allocation. All calls of the allocator together take about 15 instructions of a transmission's 1,100 or more, on 128 GPUs under `trimmed`, so that would gain little.
  Telemetry is reused with its packet already.

[1031](1031-prefetching-in-batches.md) attacks the same miss with boxed packets.
