# A first start is an act of its own

[Journal 704](704-simultaneous-saves-and-an-empty-first-server.md) showed that a server cannot tell a new cluster from one whose disk is lost, if its file, its folder and its command are the same in both.
It then [denied saved results](bugs/empty-first-server-with-its-first-file-answers-alone.md). The same held for three first servers that had all lost their disks.

## The rule

A server is *blank* if its folder has no list of servers, record, stored file or earlier ledger. Servers that are all blank do not catch up from each other. One that is told to begin stores the first list, and so is blank no more.

## Who tells it

| Option | Verdict |
|---|---|
| A flag of `cluster server` | It would be left in service files, and a lost disk would then give the same wrong answer |
| A deadline in the server's file, before which the cluster may not grow | It rests on clocks, and either the first start or the first addition would have to wait |
| A command that may be repeated | A script that sets machines up repeats it after every repair |
| A file beside each server's, to be copied with it | The original stays in the team's folder, and is copied again to the replacement |
| **One permit in the folder of `setup`, which the first start removes** | Chosen |

Only the last was built. `cluster init` uses the permit up. So does a server that finds it beside its own file, which keeps `cluster up --local`, and any script that starts its servers from the folder of `setup`, working as they did.
A script that copies the files elsewhere must add `init`. No complete fix can spare it that, since its first start and its replacement of a disk are the same commands on the same bytes.

A backup of the folder from before the first start has the permit too. So the permit's text is a hash of its own inode number, its time of birth and the cluster's authority, and a server takes no copy.
`init` does take a copy, since giving that command is an act in itself, and a folder may have been moved to another machine. `add-server` removes the permit as well.

A server stores the list first and removes the permit second, so a kill between the two costs nothing. If it cannot remove the permit, it exits with 2.

## What is left

- An old disk with an old file is a true earlier state, which [no server can tell](162-what-no-cluster-can-know.md) from the present. The notes under `[[added]]` therefore stay. A snapshot of the whole file system from before the first start is such a state.
- `--trust-this-disk`, `--last-survivor` and `init --force` are the operator's word, and begin with empty folders too.
- On a file system without times of birth, a restored permit that gets the same inode number counts as the original.
