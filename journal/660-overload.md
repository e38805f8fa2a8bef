# Servers that fall behind shed handshakes and shrink their limits

## The problem

Three servers on one core, with 450 workers, never recovered from a pause of 20 s.
A profile of the servers 15 s after the pause put about 60% of their time in P-384 signatures, and about 15% in the scan that chooses
which unauthenticated connection to evict. They accepted about 580 connections a second, and etcd was left a fifth of the core.

A call that times out loses its connection. Each worker has several calls open, and each connected again after 2 s. The listener signed
for every one, in no order, whether or not the caller was still there. The servers' calls to each other waited behind those.

## What was tried

Each row is one trial of that case, on a machine whose load was between 20 and 200. So the rates are rough.
With 20 workers, before the pause, every trial saved 25 to 29 runs a second.

| Design | Keys | Runs a second after the pause | New connections a second |
|---|---|---|---|
| As it was | P-384 | 0 to 1 for all of 45 s | 540 to 770 |
| Shedding handshakes, and backing off | P-384 | 2 to 21 after the first 5 s, and etcd was founded again after 55 s | 190 to 510 |
| The same | P-256 | 8 to 26 after the first 5 s, and an etcd member was replaced after 40 s | 500 to 680 |
| The same, with limits that shrink | P-384 | 17 from 10 to 15 s, then 12, and 18 to 24 from 20 to 60 s | 480, falling to 110 |

Handshakes were not the whole cause, as had first been guessed. With 384 claims and commits at once on a third of a core, etcd
missed its deadlines, and the servers replaced its members. Cheaper keys did not mend that either, and a cluster that exists keeps its keys.

## The choice

The last design, with P-256 keys for new clusters.

- A listener signs for one caller at a time. It drops a caller that has hung up, or that has waited 1 s in a line of over 32.
- The table of unauthenticated connections is kept by address, so an eviction does not count them all.
- A call pauses for a random time that grows with the time that it has waited in vain. A worker's lease calls pause for at most 2 s.
  Its other calls pause for up to 60 s, and are woken as soon as one call is answered.
- A server refuses a heartbeat after 2 s, half a second before its caller would drop the connection.
- The limits on claims, commits and queries are halved for each of the server's own heartbeats that takes 400 ms, down to a sixteenth.
  They are doubled for each that takes under 100 ms.

## What it costs, and what is left

A listener makes only as many handshakes as one core can. A server whose etcd is slow for another reason, such as its disk, also shrinks its limits.
Neither cost was measured, and nor was the case with more than 450 workers.

With 450 workers the rate stays at about three quarters of that with 20. About a third of the remaining connections come from runs
that ask the servers for checkpoints, as each run does that was queued before its server last began to follow a ledger.
