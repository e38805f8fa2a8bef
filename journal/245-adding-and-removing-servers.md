# Adding and removing servers

Every server held every file, and their number was fixed. Five servers were slower than three, and had no more room.

## Placing files

Rendezvous hashing gives each file three servers. The first three that are up take a new file, and it is confirmed on two machines, as before. If they cannot, every server is asked.
Each server fetches what it lacks of its share. It removes a surplus copy only after all three holders have checked and fsynced theirs.
Records stay on every server, since a read must overlap every write.

Two copies would give half as much room again. Three were kept, so that a second disk may fail while the first is being replaced.

## Changing the list

| Option | Why it lost |
|---|---|
| The operator edits every file and restarts each server | Nothing would stop a second change before the first is everywhere |
| The list is a record, with both majorities during a change | The records are themselves read by majorities of the list, and every count in `Replica` would have two cases |
| **One server at a time, and each server starts again within its process** | Chosen |

Majorities of two lists that differ by one server overlap. A server never counts one whose list differs by more. Starting again makes it catch up from a majority, so once all have, each holds every earlier record, and only then is another change accepted.
A transaction in etcd chooses between changes that are proposed at once. The list is in each store, and servers tell it to each other twice a second.

The authority's key was thrown away at set-up, so each new server has an authority of its own, which the list carries.

## What the tests found

- Three servers were added and the first three removed. One of the new ones then lost its disk, and waited for ever, because its file named only servers that were gone. It now also listens for the others' list.
- A new server looked up its own etcd address by its number, which is not its position in its file.

`replica/simulation/resizing.rs` makes six changes on each of 50 seeds, with pauses and old disks, and checks that every read is linearizable.

Two tests and the audit's part `five` expect every result on all five servers. They now set `--copies 5`, and are otherwise unchanged.
`five_servers_with_three_copies_outlive_the_loss_of_two_disks` and the part `placed` do the same with three copies.

## Room and throughput

Each of six servers holds 48% to 52% of 10,000 files. Records are on every server, so the room for tiny runs grows by less than twofold.
The throughput of six servers against three has not been measured. `bench/cluster.py throughput --servers 6 --server-cores 0 1 2 3 4 5` does that.
