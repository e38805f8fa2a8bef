# The cache misses of the fluid pass

## The problem

[Journal 1203](1203-the-speed-of-the-pass.md) left the pass 1.2 to 1.3 times as fast as the release on halls, against a goal of 2, with a flat profile by function. We took samples by source line, through inlined code, on the hall itself.
The profile is flat there too: under DCQCN no line has 4%. Under HPCC three misses stood out.

| Miss | Share under HPCC | Change |
|---|--:|---|
| The QP's random stream, which the compiler loads before the loop over ACKs | 6.9% | It lies with the hot fields, which are now grouped by cache line |
| The second line of a link, for its random queue | 4.0% | A link fills one line. Two counters became one, and its flags moved to bitmaps |
| The other direction of a NIC's own link, for its ACKs | 1.5%, and 8% in a checkpoint | It is prefetched |

The flags of congestion took a byte for each of 168,960 links, and now take a bit. Congested links are prefetched before they are served.

## What it gains

The cells are CPU-seconds before and after, with set-up. The two builds ran at once on a busy machine, once each, and both on huge pages. The hash of the records is equal in every row.

| Run | DCQCN | HPCC |
|---|---|---|
| `hall-16k`, its first 10 and 8 ms | 22.6, 18.1 | 25.9, 21.2 |
| `hall-gradients`, 8 ms | 4.6, 4.3 | 7.3, 6.3 |
| `hall-alltoall`, 20 ms | 3.2, 3.2 | 4.5, 4.1 |

That is 1.0 to 1.25 times. [Keeping huge pages](1341-the-memory-of-estimates.md#huge-pages) gave 1.27 times on the hall, in another pair of runs.

## More shards

A thread had 8 shards, so on two threads a shard had 1,000 hosts, and one stage of the experts lay in one of them. A shard now has 128 hosts, as far as the pool allows. These are wall seconds before and after, on four cores that others also used.

| Run | Two threads | Four |
|---|---|---|
| `hall-alltoall`, HPCC | 3.7, 1.9 | 2.6, 1.4 |
| `hall-gradients`, DCQCN | 3.1, 2.1 | 3.7, 1.1 |
| `hall-quiet`, DCQCN, 500 ms | 4.1, 3.5 | 4.3, 3.1 |

## Congested all-to-alls under DCQCN

Since [bundles end at their first CNP](1200-joined-units.md), `mix-4096` under `ecmp` is slow again. Its first 1.2 s of 7.6 took 690 s before these changes, where journal 1203 has 683 s for all of it. Its peers have 32 QPs each, and up to 83,000 are active at once.

We tried [dividing a bundle into a few smaller ones](patches/1342-smaller-bundles.patch). The cells are the end of a job of experts with 4 QPs, in ms, and the pass's CPU-seconds.

| Job | Packets | Each QP alone | 8 bundles | 4 | 2 |
|---|--:|--:|--:|--:|--:|
| 64 ranks, imbalance 1.5 | 108 | 112.0, 3.3 s | 109.7, 4.2 s | 109.9, 2.8 s | 109.3, 2.1 s |
| The same, sprayed | 109 | 113.0, 4.2 s | 110.5, 4.8 s | 110.6, 2.7 s | 110.3, 2.1 s |
| Imbalance 2.5 | 92.4 | 96.1, 2.4 s | 95.2, 3.7 s | | |
| Two stages of DeepSeek-V3 | 2,310 | 2,311, 6.3 s | 2,305, 7.7 s | | |
| 512 ranks of `mix-4096`, 500 ms | | 39.8 s | 27.6 s | 23.5 s | 12.1 s |

Eight bundles gain on the large job and lose on the small ones. Two gain 1.6 to 3.3 times and are no less exact here. But lasting bundles were 38% too fast on [an all-to-all that tips over](1202-bit-errors-and-rails.md), none of these jobs tips, and the widths of intervals were measured without it. **It was not taken.**
Two or four bundles are the next thing to try, with such a job among the cases.

## What stands in the way

- Under DCQCN, the costliest places are now functions of the workloads and of the transfers inside servers, with up to 2.5% each. The rest is hundreds of lines of under 1%.
- An all-to-all's QP is visited in two sweeps of each step, with ten and eight lines. The sweeps cannot be joined, since a link is known to be congested only once all have sent.
