# A server that returns: never trust a disk if there is a quorum to ask

## The problem

Raft assumes that a member never forgets what it acknowledged. Say A and B commit a result while C is away, and A comes back from
a backup. A and C are a majority that has never heard of the result, and B will be made to drop it. Nothing on A's disk says that it is old.

## Options

| Option | Catches | Misses, or costs |
|---|---|---|
| Count starts, and have the others remember the count | A disk from before the last start | A snapshot of a running server, which is the usual kind |
| *Marks*: write down the log's index twice a second, and have the others remember it | Any disk more than a second or so old | That second; and a disk whose witnesses are all down |
| Always rejoin as a new member | Everything | Needs a quorum of the others, so it cannot follow a power loss. Every restart copies the ledger |
| After a power loss, wait for all servers | Nearly everything | One dead machine then stops the cluster for good |

We use the third whenever the others have a quorum. When they have none we use the second and the last together, and an operator
can waive the last with `--trust-this-disk`. The first was not built. At first a majority was enough, and [that lost results](029-what-the-audit-found.md).
Marks miss the last second, so [the logs are compared too](037-the-longest-log.md).
While a member is out, two of two must agree, which is what two of three needed while it was down.

The order matters. A member is removed before its log is deleted, since until then the others may need it. A learner writes its mark
before it is promoted. A mark is on disk before anyone is told of it, so a power loss never makes a good disk look old.
An empty disk founds a cluster only if every other server answers and none has a mark for it.

etcd's own check on changes of membership is off: it refuses to add a member unless all the others have been connected for 5 s, so
with five servers one that is down would keep another out.

## Measurements

The time to rejoin is in `docs/benchmarks.md`. The story above is a test,
`an_old_disk_does_not_make_up_a_quorum_and_without_one_nothing_is_called_saved`.

That test also found that `status` lied. It listed the servers whose leases held, and when a quorum returns etcd starts every
lease afresh, so a server that was still waiting to rejoin showed as up for 8 s. An operator who believed it would have restarted the next one. `status` now asks each server.

## What is left

The limits in `docs/cluster.md`. The tests' "power loss" kills every process at once, which does not drop unsynced writes.
