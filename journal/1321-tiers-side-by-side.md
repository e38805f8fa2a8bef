# Tiers side by side, and partitions by rail

## The problem

When tiers take turns, a step lasts as long as its longest task. On `hall-alltoall` 16 leaves are busy, so the leaves' step took 0.52 s for work that 32 threads could do in 0.19. On `moe-slice` the four spines did the same to the other step.

## The options

| Layout | What crosses cores | Windows |
|---|---|---|
| Whole racks. With rails, that is all the leaves of a group of servers, and its hosts | Packets for the spines | The longest |
| [A partition for each rail](patches/1321-a-partition-for-each-rail.patch): a leaf, or one of each plane, with its hosts | Packets for the spines, and scale-up events | The scale-up latency |
| Cut racks, with tiers in turn | Every packet at every hop | Twice the lookahead |
| Cut racks, with all tiers in every step | The same | The lookahead |

Four threads show what each costs. These are seconds of work, once each, on cores of their own on a busy machine.

| Load | Whole | Rails | Cut, in turn | Cut, side by side |
|---|--:|--:|--:|--:|
| `hall-rings`, 150 µs | 6.1 | 10.2 | 9.5 | 10.4 |
| `hall-alltoall`, 700 µs | 6.4 | 7.8 | 7.4 | 8.2 |
| `hall-quiet`, 15 ms | 3.5 | 4.3 | 4.5 | 5.0 |
| `moe-slice`, 3 ms | 5.9 | 7.1 | 6.9 | 7.5 |
| `llama-slice`, 4 ms | 16.7 | 18.2 | 22.1 | |

So half the windows cost a tenth more, with as many steps. These are seconds in and between the steps on 32 idle cores.

| Load | Rails | Cut, in turn | Side by side | Chosen every 64 steps |
|---|--:|--:|--:|--:|
| `hall-alltoall` | | 1.25 | 1.21 | 1.12 |
| `hall-quiet`, 25 ms | | 1.02 | 0.97 | 0.99, 1.13 |
| `llama-slice`, 25 ms | 2.01 | 2.21 | | 2.18 |
| `moe-slice`, 12 ms | 1.33 | 1.26 | | 1.21 |
| `hall-rings`, on a host that was less quiet | 1.07 | 1.09 | | |

## The decision

The two ways of cutting use the same partitions, so a change between them costs nothing. `engine/threads/turns.rs` chooses from the tasks' recent times. It gains up to a tenth.

**Rails lost, although I had expected most from them.** They do cut the mail of `hall-rings` from 5.1 s to 1.5. But their windows are a third of those of whole racks, and loading each host three times as often costs as much as the mail did.
They won by 8% on one load, and a job that is on one group of servers would leave them eight tasks.

## The choice of whole racks

At the start of the hall, whole racks were chosen, and one rack's task then took 4.6 s of every 5. Cut racks were 1.3 times as fast. The estimate used mean counts of events, in which a scale-up event counted as one packet.
It now counts as six, and a step is expected to take at least its mean and half of its heaviest task.
