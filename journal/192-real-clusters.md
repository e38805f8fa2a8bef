# Taking real clusters

Three real clusters were refused: `deepseek-v3` for over 2³² messages, `llama-100k` for 210 million operations, and `planes-131k` for its forwarding tables. One read on 131,072 hosts took 24.6 CPU-seconds and 4.5 GB here.
No change below alters an id or a digest. Times are from a busy machine, with the crates above the engine less optimised than in a release.

## Forwarding tables

Each switch searched the whole fabric, and had an entry for every switch and for every host with several links. That is 137,216 entries in each of the 6,144 switches of `planes-131k`.

Nodes with the same neighbours are *twins*, and are equally far from all others. A search now visits one node of each class, and a table has one entry for each class that has hosts. The searching switch and the ends of
links that are down are taken out of their classes, so tables are exact after faults too. A class of neighbours has an entry for each member. `planes-131k` needs 512 entries, and 256 more in a leaf.

Sharing whole tables among twins was the other way. It would gain only 5 times on a Clos of three tiers, because no two of its spines are twins.

Trees of representative paths kept a list of cables, of 460 bytes, for each node during a search. They now keep three numbers, and leave out hosts that have one link to each plane. The census takes its hop counts from the table of base RTTs.

## Jobs

- **Ids.** Every collective and send of an iteration had 48 bytes, which is over 1 GB for `llama-100k`. Series that make the same calls now share one list.
- **Matching** compared every rank's calls. It now compares each pair of programs once.
- **Deadlocks** were found by running every operation of every rank. Each program is now run once first, as if all its ranks had to keep in step. That only adds waits, so a job that ends there cannot deadlock.
  Only a job that does not end there is run rank by rank.

## Idle nodes

A node without a workload or a fault has no timers, so it can be built at its first arrival. A port takes about 3.5 kB once built.

## What each change gained

| One read on 131,072 hosts, the whole command | CPU seconds | Peak, GB |
|---|--:|--:|
| Before, on four threads | 24.6 | 4.5 |
| Twins, smaller trees, and ports shared by the clones of a topology | 13.1 | 3.9 |
| Idle nodes are not built | 4.3 to 4.8 | 1.3 |
| Hosts of one network are not checked pair by pair. This run had one thread | 4.1 | 1.07 |

About 1 s and 0.5 GB of that come before the first packet. The rest is the switches that the read reaches, a row for each of 786,432 ports, and the report on those rows.

| `describe` | Before | Now |
|---|--:|--:|
| `hall-16k`, four schemes | 14.6 s, 750 MB | 4.5 s, 260 MB |
| `deepseek-v3` | refused | 0.2 s, 120 MB |
| `llama-100k` | refused | 3.9 s, 470 MB |
| `planes-131k` | refused | 3.7 s, 590 MB |
| 262,144 GPUs in two planes, with 966 billion messages of one collective | refused | 4.8 s, 590 MB |
| The same fabric with a job of 405 billion parameters | refused | 11.7 s, 1.3 GB |

## What is left

- None of the three clusters was run to its end as it is written. With its ranks packed, `planes-131k` finished in 73 CPU-seconds and 5.4 GB.
- Placed at random, it sprays over most of its switches, and had reached 11.5 GB when a limit on its address space stopped it. Ports keep the state of all nine classes, used or not.
- A command builds its loads three or four times, and a large job plans each of its 192,000 pairs of pipeline neighbours by itself.
