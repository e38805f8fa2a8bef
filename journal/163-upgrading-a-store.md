# Upgrading a store

Stores of 95afe40e have only files, and everything else is in etcd. Those of 578639dc also have records of results and deletions, but their sweeps are in etcd.
Both must open whole, and we no longer read etcd's files. `crates/cluster/src/earlier/` has the only readers of either.

## Reading the old ledger

| Option | Why, or why not |
|---|---|
| `etcdctl snapshot restore` on the database | It needs a second package |
| Start the old members together | It needs a quorum of sound logs at their old addresses, which is what the deleted code saw to |
| **Start each member alone, with `--force-new-cluster`** | Chosen. It is etcd's documented recovery, and needs no other server |

The union of the three ledgers would be wrong: 95afe40e kept no trace of a deletion, so a member that was down brings deleted results back. The servers compare the revisions of their last heartbeats, and only the latest ledger is taken.
Each old record becomes the same new record on any server, so an upgrade can be repeated, and a disk from before it can return.

A file that no ledger names is measured again and taken in, as before, if most stores have it or every ledger is lost. Otherwise it is kept, and logged.
A run that was queued is recorded as failed, since no other build can do it. A result that was `disputed` becomes an ordinary one.

## The fixtures

`crates/cli/tests/cli/cluster/earlier/` has the three folders that each of the two builds wrote, in 112 and 138 kB, and the script that made them. Each cluster has a sweep with an input file, a saved run, a cancelled sweep and a queued one.
Server 3 was killed before one run was deleted and another saved. The tests compare what this build lists with what that build listed.
