# 1790: One source of what links and hosts can carry

## The problem

Four bugs had one shape. The safe bound on pauses did not know credits, ideal times did not know PCIe, grants did not know the fault `slow_receiver`, and causes did not know credits. Each had worked out a rate for itself.

## The options

| Option | Outcome |
|---|---|
| One rate for each link, with every limit in it | Wrong for ideal times. A slow receiver or a lack of credits would then give a slowdown of 1, and CBFC could not be compared with PFC. Not built |
| One file with three kinds of limit, of which each user names those that it counts | Chosen: `model/fabric/capacity.rs` |

The hardware is the cable, `nic.efficiency` and PCIe, and is the yardstick. Lasting troubles are slow receivers and too few credits, which a rerun can remove and a cause can name. Faults come on top.

## Credits have two rates

A cause needs the most that a link carries, so that it never blames credits that suffice. That is full frames over the shortest loop.
The bound on pauses needs the least. A port stops when it cannot pay for a *full* frame, so with credits for one frame it sends one small frame in each round trip, which is fifty times less. The bound counts that case, because a safe bound that a load of small messages breaks would be the same bug again.

The spacing of updates is shortened to an eighth of the watchdog's bound. The least rate ignores that, since the bound that it names would lengthen the spacing again.

## Lists of rates

Hosts and ports each built their list of rates by reading all their faults for every time, which took 6 and 17 s for 50,000 flaps. Both now use one sweep, `fault::least_in_force`. A run with that many of both takes 0.22 s of CPU time in place of 43, with the same digest.

## What else changed

`scripts/same-results` compared 90 hostile scenarios with 265ee6e6, and 81 were the same in every table. Three of the others have a reduce, one has `swift` at a slow receiver and one has `drop`. Four differ only in the priority of their `restore` rows.

The new campaign, which draws every setting and fault, passed seeds 0 to 2,499. It found no broken promise, and no difference between the fast paths and the general ones.
