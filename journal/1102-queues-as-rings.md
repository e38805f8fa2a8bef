# 1102: Queues are rings, and the state of pauses is allocated when it is needed

## The problem

All of a switch's queues were linked lists in one array, whose slot freed last was used first. A deep queue was then scattered, and each departure waited for its slot.
On `moe-slice` that took 15 of the switch's 80 ns for each transmission, although the next slot was prefetched.

## The trade

Each queue is now a `VecDeque` of descriptors. A deep one is read in order, two packets to a line. A shallow one costs a cold line of its own, where the shared array had a warm one.
Figures are ns for each transmission, measured as in [1100](1100-a-switch-that-forwards-descriptors.md), with a range where there were several occasions.

| Load | Linked slots | Rings |
|---|--:|--:|
| `moe-slice` | 71.1 | 57.6 |
| `hall-rings` | 53.7 | 53.0 |
| `kestrel-real`, DCQCN | 53.2 to 62.6 | 2.0 to 3.3 more |
| `kestrel-real`, HPCC | 61.0 to 72.2 | 2.3 to 4.5 more |

So Kestrel's whole run loses 1 to 4%, and that of `moe-slice` gains 8%. I chose rings, because deep queues are what a congested fabric has, and because they need no lists of slots and no checks of those.
A ring that is empty at a barrier gives back all but 64 places. The linked slots are in the commit before the one that brought the rings.

Rewinding a ring whenever it empties, and not prefetching beyond a short one, won nothing back: 66.4 against 65.9 ns under DCQCN, and 75.7 against 76.7 under HPCC. [The patch](patches/1102-rings-that-rewind.patch) has it.

## The state of pauses

Every port had the times of PFC and of the watchdog for nine priorities, about 1.5 kB, although most ports are never paused. They are now allocated at a port's first pause, together with the counters of PFC,
which had been searched for in a list. By the sizes of the types that is about 240 MB less on `hall-16k`, of which the wider queues take back about 30. The memory was not measured by itself.
