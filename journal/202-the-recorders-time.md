# The recorder's time

## The problem

The simulation waits while records are sorted, paired, hashed and written. The waits of slices, the totals and the digest were each one serial pass, and every row worked out its ideal time anew.

## The design

Every step now works in parallel, on up to 32 threads.

- The sort orders integer keys, and follows no references.
- Messages are paired in 32 shards by id.
- The digest hashes pieces of 64 KiB as subtrees of BLAKE3.
- Ideal times are cached by hosts and size.
- Rows reach the Parquet writer in pieces, and are not copied.

The simulation still waits. A writer in the background would take cores from threads that run in lock step, and each of those would hold up all the others. That was reasoned, and not built.
The changes were not timed one by one.

## Measured

| Time in the recorder | One thread | 32 idle cores, two runs |
|---|---|---|
| `kestrel-real`, `dcqcn` | 1.8 s, or 2.3 µs a message | |
| `kestrel-split` | 5.9 s, or 1.9 µs a message | 0.87 s, 0.80 s |
| `llama-slice` | | 1.44 s, 1.22 s |
| `llama-slice`, condensed, on a busy machine | 5.2 s, or 1.3 µs a message | |
| `moe-slice`, which is condensed | | 3.6 s, 3.2 s |

So 32 cores were only 7 times as fast as one. Pairing took 0.34 s of `kestrel-split`'s 0.80 s, and the digest 0.77 s of `moe-slice`'s 3.2 s.
All shards wrote their times into one list, which a single thread had filled first, and one thread copied the digest's input together. Both steps are now parallel, but they have not been timed since.

## What gained nothing

| Try | One thread |
|---|---|
| Batches of 16,384, 65,536 and 262,144 records | 5.9, 6.2 and 5.8 s on `kestrel-split` |
| A loop that reads each connection's state ahead of the condenser | 4.40, 4.68 and 4.03 s with it, and 4.43, 4.63 and 4.54 s without, for those three sizes. These runs of `llama-slice` were cut off after 100 s. The loop is in 848ebc4e |
