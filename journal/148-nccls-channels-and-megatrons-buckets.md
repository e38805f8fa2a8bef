# NCCL's channels and Megatron-LM's buckets

## The problem

A reading of NCCL's and Megatron-LM's sources found five rules that differed from ours. Each changed how many queue pairs, paths or bytes a job has, and so what a scheme seems to achieve.
We then compared the other rules with NCCL 2.32.7 (351f33fd) and Megatron-LM (ff7fe98d).

| Rule | Source | We had | Now |
|---|---|---|---|
| Rings | `graph/search.cc`: at most 32 rings of one speed from a list, within the rates of the NICs and of NVLink | One for each NIC, up to 64 | The search, as arithmetic (`nccl/rings.rs`) |
| Channels on a ring | `ncclTopoDupChannels` splits up to four rings of 25 GB/s or more, and any of 50. `graph/connect.cc` doubles all, and again if there are under 16 of over 45 GB/s | Two | The same three steps |
| Channels for a peer | `graph/paths.cc`: one for each 14 GB/s, as a power of two, halved until all peers run at once | Two | The same (`nccl/sends.rs`) |
| Channels and chunks of one send | `enqueue/enqueue.cc`: a send of under eight chunks halves them, and one of under one chunk quarters them | Whole chunks | The same |
| Gradients | `training/arguments.py`: a bf16 job sums in fp32 | 16 bits | 32 bits |
| Buckets | `distributed_data_parallel.py`: only the first stage has them, even if their size is given | All stages | The first stage |

These agreed already: the tuner's latencies, limits and tree corrections, the plateau of 1.4, the thresholds that give a small buffer fewer channels, the three buffers, the 16 shared slots, and the default size of a bucket.

These differ and stay, and the manual says so. None changes which NICs talk to each other.
- Inside a domain every GPU has an H100's 24 channels, and a send has two channels of 512 KiB chunks. NCCL uses more channels there, and the network's chunk if the communicator spans servers.
- A GB200 has a chunk of 256 KiB for sends. The model knows a GPU only by its NVLink's rate, which a B200 shares.
- Megatron-LM ends a bucket with a whole tensor, sums tied embeddings between two stages, and gathers activations once more in a sequence-parallel backward pass.

## Options

1. **Patch the two reported cases:** split at 400G, and cap an NVL72 at 16. That leaves 800G, six NICs and an H800 wrong in new ways. We did not build it.
2. **Calculate what the search finds.** All GPUs of a domain are alike, so the search reduces to a loop over NCCL's list of speeds. We chose this.

The loop needs to know how many rings NVLink carries. We first meant to divide its rate by the ring's speed. By that rule eight H100s have rings of 45 GB/s, and an H800 uses four of its eight NICs.
NCCL's own bound (`ncclTopoGraphMaxGpuLoad`) counts one ring fewer for each GPU, since a ring leaves its last GPU by the network. That gives both eight rings, so we use it.
It is a lower bound on the load, so the real search may find fewer rings where NVLink is the limit. We had no GPUs to check that on.

The list of speeds depends on the GPU. An NVLink of over 450 GB/s gets Blackwell's list, and any other gets Hopper's. With Hopper's list alone, an NVL72 would use 15 NICs and not 16.
We expected it to use 8 NICs at 800G. But 16 rings of 45.1 GB/s carry a little more than 8 of 90.1, so the search prefers them.

## What each change does

Every figure is under DCQCN and ECMP. "Before" is this build with `nccl.channel_rules = "two-per-nic"`.

| Load | Before | After |
|---|---|---|
| All-reduce of 256 MiB, 32 spread ranks at 400G, three seeds | 33.0, 36.5 and 39.7 ms | 22.6, 18.2 and 21.2 ms |
| All-to-all of 64 MiB, 4 servers of 8 × 400G | 43.2 GB/s | 56.9 GB/s |
| The same on 16 servers | 33.2 GB/s | 31.0 GB/s |
| All-gather of 1 GiB on two NVL72s at 400G | 590 GB/s | 387 GB/s |

A job of 2 billion parameters on 32 GPUs, with tensor 8 and pipeline 2, had an iteration of 17.48 ms. The channels alone make it 17.18 ms, and 32-bit gradients alone 22.99 ms.
One bucket on the second stage leaves it at 17.48 ms, because that sum is hidden either way. All three make it 22.26 ms.

## The shipped scenarios

| Scenario | Change |
|---|---|
| `starter`, `kestrel`, `kestrel-lean`, `kestrel-pinned` | None. Their rings have one 100G NIC in a server, and so two channels as before |
| `rails` | 16 channels in place of 8. The digest changes, and bus bandwidth stays at 141 GB/s |
| `collectives` | The all-to-all has one channel for each peer. On seed 1, DCQCN goes from 3.27 to 3.1 GB/s and HPCC from 3.47 to 2.8, so they swap places |
| `trimming` | The same change. Over five seeds, bus bandwidth rises from 11.0–11.6 to 11.5–12 GB/s. On seed 1, `trim` now ranks before `drop` |
| `llama-70b` | The data traffic grows from 19.0 to 26.8 TB, and has four channels in place of two. It still meets its requirements. An iteration takes 3.05 s, against 3.04 s at c413d341, and data collectives have 246 ms of its critical path in place of 110 ms |

`validate hardware` prints exactly what it did: 61 of 61 figures in gates, and 37 of 42 in guides. So no measurement that we have tells the old rules from the new.
`validate simai` is unchanged in all 39 rows, because it has its own schedule.

## Stored runs

A report plans a run's collectives again, and a capture replays it. So an earlier run needs its earlier rules. Its resolved scenario already spells out `gradient_bits` and `nchannels_per_net_peer`.
For the rest, `earlier_versions.rs` adds `nccl.channel_rules = "two-per-nic"` and `buckets_on_all_stages = true`. A test repeats a run of 578639dc with a job, an all-to-all and a flap, and gets its digest.
