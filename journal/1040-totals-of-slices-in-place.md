# Totals of slices in place

A slice made up to four records: `Held`, `Cleared`, `Delivered` and `Ended`. A condensed run sorted them, paired them, hashed them and then threw them away.
On the all-to-alls and the experts' rings of `hall-16k`, that cost 43 and 67 ns for each transmission. A prototype that only folded the events into a hash,
and wrote no totals, saved 9% and 18% of the simulation.

## The design

Most slices stay inside a scale-up domain: seven of eight on a ring through servers of eight GPUs. They cross no link, so their cost for each transmission is the
highest, and they need only the totals of their collective. They now have no records. Neither do `Held` and `Cleared` of any slice, which only give a collective's beginning.

- **The tally belongs to the outbox,** so each partition has one. Its sums, minima and maxima do not depend on order, so the tables are the same in every placement.
  It becomes one record at each barrier. No epoch straddles the 10 ms of a row of `collectives`, and a checkpoint finds it empty.
- **The ACK carries a receipt,** with the id and the time of the delivery. Each delivery makes one, and a domain loses none. So delivery is exactly once and in order
  if each receipt is for the oldest message that its connection has sent, comes from that message's destination, and is no earlier than its start. The sender checks that.
- **A run may end while receipts are under way.** Those slices are unfinished, and their rows need the time of delivery. A receiver keeps the receipts of the last latency,
  and records them at the end. The recorder's own check then takes each such connection up from the number that its sender has reached.
- **Only connections that cannot fail are tallied.** One that is opened while its domain has an outage, or has one to come, makes records. So do all connections of a run with training that has stragglers,
  since those slices get transfers. The digest is the same either way.

## The digest

In a packet run with NCCL's collectives, each message that is acknowledged inside a domain is hashed alone, with SipHash-1-3 to 128 bits. The sum of those hashes ends the input of BLAKE3.
The hash covers what the ordered one did: the id, both hosts, the size and the three times. If SipHash behaves as a random function, two different runs have the same sum with a probability of 2^-128.
The key is public, so somebody who chose the messages could find a collision. The digest guards against accidents, and whoever can choose the messages can write any digest.

Runs without collectives, runs without domains, textbook schedules, and the fluid and sampled engines keep their digests. No pinned digest changed.

**A wrong guess:** I expected that no stored run with NCCL inside a domain could still repeat, because journal 990 moved its clear-to-sends. A test of a job that 578639dc stored failed at once. A collective that is collapsed
inside one domain has no clear-to-sends. So stored scenarios imply `records.digest_in_order`, which keeps the earlier definition. With it `explain --causes` can still repeat such a run, and a cluster can still make its tables again.
A condensed run with that key tallies only `Held` and `Cleared`.

## What each change gains

Only condensed runs under one scheme were timed, on one thread. Builds ran at once on one core of a machine that was heavily overloaded, under `dcqcn`, once each. Whole runs include the setup, and the counting of unsent slices at the end, which was
about a fifth of `alltoall` and two fifths of `expert-rings`.

| CPU seconds of the whole run | Before | The tally | And prefetching |
|---|--:|--:|--:|
| `alltoall` | 55.5 | 52.9 | 52.6 |
| `expert-rings` | 50.3 | 46.0 | 46.1 |
| `trees` | 196.0 | 147.2 | 145.0 |

The profiles cover the last 60% of the simulation. Only the two figures of `alltoall` on the right come from runs that shared a core; the others are good to perhaps 20%.

| ns for each transmission | Before | The tally | And prefetching |
|---|--:|--:|--:|
| The recorder, on `alltoall` | 43 | 20.8 | 15.2 |
| The recorder, on `expert-rings` | 67 | 7.6 | not profiled |
| Allocation, copying and page faults, on `alltoall` | 16 | 9.1 | 8.1 |
| The same, on `expert-rings` | 13 | 6.3 | not profiled |

Prefetching is for the slices on the network. A shard looks up the connections of 64 records before it handles any, and a connection remembers the ideal time of its last slice.
That is 1.3% of the simulation of `alltoall`, which the times of whole runs cannot resolve.

## What was not built

- **Totals in each host.** A host acts only on events, so it would need a timer to close its totals by the end of an interval, or the engine would have to visit every host. A timer in a condensed run alone might change its results.
- **Slices on the network.** Their ACKs say nothing of the time of delivery, and they can fail after it. A receiver would have to keep each delivery until it knew of the ACK, which it never learns.
  Their transfers also depend on limits that the recorder sets for the whole run. They still make `Delivered` and `Ended`.
- **Windows of a sampled run.** They make the records of slices inside a domain, and drop them unless the window is the whole run. A tally would spare that.

## What is left

The recorder's 15 ns on `alltoall` are about 7 for sorting, dividing and hashing the records, and 8 for connections, transfers and collectives. Each slice on the network must update one connection and one transfer,
so the floor is about three prefetched lines a slice, or 1 ns.

The transfers themselves now cost more than their records did: 38 ns on `expert-rings`, and 30 more for the runner and for passing its four events a slice. Over half of the 38 is waiting for single lines:
the sender's map of connections, the connection when the slice is posted and again at its ACK, the posted message, and the receiver's map. Each is worth 3 to 4 ns.
A server that is one object, with its transfers in one array and no events between its GPUs, would remove them together.

## Checks

`scripts/same-results`, with every run condensed and the digest left out, found the tables and summaries of the build before in all 202 scenarios that it compared, 82 of them with the prefetching.
They were mostly of jobs, with faults, on threads, in processes and resumed. Not all of them have slices inside a domain.
The tests in `tallied.rs` compare condensed runs with the rows of whole ones, for drawn ends and faults, and hand a sender a receipt twice or not at all.
