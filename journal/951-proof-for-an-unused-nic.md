# Proof for a NIC that has never been used

## The problem

A restarted NIC needs no answer from a dead host if its leaves know its exact LSN. An LSN of 0 did not count, since a leaf with an empty disk has it too.
So [one dead host held up every NIC that restarted before its first message](bugs/unused-nic-waits-for-a-dead-host-after-a-restart.md).

## The design

A NIC *vouches* to its leaves when it knows its host's whole history. It does so if it has seen no sign of an earlier process, or if it had proof itself. It takes that back when a sign comes.
A leaf keeps the last word in memory only. A restarted NIC has proof if every leaf has such a word, and neither its own disk nor a backup's has an LSN above 0.

A first process already serves without asking any host. So a successor that takes its word risks no more than that process did, provided that it learns of every sign that the first would have seen later. There are two:

- **A copy turns up.** The first process takes its word back. If it has died, the copy has an LSN above 0, and there is no proof.
- **The fabric turns out to be older.** The NIC may die before it hears of that, so the leaf watches for it too, and then believes none of its hosts. It compares the fabric's time with its own age, and also with its own clock while that is still at the start.

## What else was considered

None of these was built.

| Option | Why not |
|---|---|
| A leaf says that it is its node's first process | A rack that is replaced as a whole says the same. And one restart of the leaf would take the proof away for good, although its NIC ran on |
| [Journal 830](830-two-unfinished-fixes-of-the-live-fabric.md): only the first process vouches, and only once the fabric is past its start | A NIC that is killed just after `up` returns would still wait. So would one that restarts in turn with its leaf |
| Every NIC reserves an epoch when the fabric starts | Each idle host would write four disks, and call every other host after each restart |

## What remains

- A NIC that restarts together with a leaf has no proof, used or not. An unused one asks the other hosts only at its first message, so after `down` and `up` it cannot vouch until then.
- A NIC that is killed after its first commit is on a disk, and before a leaf has its LSN, has no proof either. It waits, and loses nothing.
- Suppose that a host, its leaves, its backups and its machine's notes are all lost, and that every node which knows the time is down. The new NIC then takes itself for the first and serves, as it did before this change. Now it also does so after a restart.
  The host that knows better stops it when it returns.

## Evidence

`a_nic_that_only_seems_unused_waits_for_the_dead_host_that_knows_better` empties six disks, lets the rack meet at time zero, and kills the NIC before it hears the true time. Its successor waits, and is refused when the sender returns.
With the leaf's own check taken out, that successor served from its empty disk without a warning, so the check is needed.
The seeded worlds of `fabric-messaging` vouch too, with the same seeds as before.
