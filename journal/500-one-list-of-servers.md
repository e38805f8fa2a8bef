# One list of servers, chosen by the stores

An outside trial of the operator's tools found seven ways in which a change of servers stopped the cluster or made it answer wrongly. They had two causes.

- The list was in three places: the servers' files, their folders and etcd. Each could be older or newer than the others.
- A server took up a list by starting again within its process. That forgot that it had caught up, so the servers had to take turns, and every turn needed all the others.

## Choosing the next list

| Option | Verdict |
|---|---|
| Keep the transaction in etcd, with keys that expire | It cures the restored backup, but two ledgers can exist at once, and a lost one forgets what it agreed |
| A record in the catalog | Records are merged by union, so nothing chooses between two |
| **Single-decree Paxos among the servers of the last list** | Chosen. The votes are in the stores, beside the list, so they are lost and restored with it |

Only the last was built. A server votes only once it has caught up, and catching up takes over the votes of the servers that it copies from.
Any server that has accepted a list and hears no more finishes the choice itself, so that an abandoned change cannot surprise a later command.

One gap is known, from reasoning alone. With five or more servers, one could accept a list, lose its disk and catch up from others before they have accepted it, all within one request's deadline of 5 s.
A second proposer could then have another list chosen. The greater of two lists with one version wins, as before.

## Taking it up

A running server now changes its list in memory, and stores it when it can. Three rules keep readings linearizable.

1. Only servers with the same list count for each other. Before, lists could differ by one server, which was safe only because a change waited for *every* server.
2. A proposer reads before it proposes. That brings every record into most stores of the present list, as MongoDB's reconfiguration does.
3. A server that starts may catch up from half of an even number, since half overlaps every majority. Without this, a fourth server could never join two of three.

The third rule was first thought to be safe at all times. Two cases on paper showed otherwise.

- Five become four. A record on servers 1, 2 and 5 is then on only two of four. If server 1 loses its disk and copies 3 and 4, a reading of 1, 3 and 4 misses it.
- Four become five, and servers 3 and 4 have not heard. If server 2 comes back with an old disk and copies those two, the old list has a majority again.

So a server does not count towards that half while it has voted for a change, or until it has heard most stores after a removal.
The simulation of replicas has a second test, in which changes follow each other as soon as a majority has them.

etcd reads its authorities only when it starts, so the members still start again in turn after an addition. Each first takes the members of absent servers out of etcd, and then its own, so the rest keep their quorum.

## First servers with empty disks

Three empty folders and the three files that `setup` wrote are exactly a new cluster, so no protocol can tell the two apart. Something outside the folders has to change.
`add-server` and the servers therefore note each added server in the earlier servers' files. The note is only somebody to ask, and never the list.

Always waiting for the noted servers was rejected, since a file that was made and never started would then block the cluster after a loss of power.
The first rule was to wait only with an empty folder, or if the silent ones outnumbered the list. A trial broke that with three old disks of six.
So a server also notes when an added one has joined, and always waits for those. It waits for the rest if its folder is empty, or if they are as many as its own list.

## Costs

- The protocol is 7. A store has a new file, `votes.json`, and earlier builds refuse a server's file that has `[[added]]`.
- A new server counts from the moment that it joins. If one of three is lost and the newcomer dies too, the cluster waits until one of the two is back. So does a single server whose second has died.
- A cluster on one machine that has been joined by a server on another saves nothing while that one is away. The list has the machine on which each server joined, so a newcomer on the same machine costs nothing if it dies unheard.
- A server that cannot write its own file is protected against empty disks only once the operator has copied the file again.
