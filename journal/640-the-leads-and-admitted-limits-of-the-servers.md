# The leads and admitted limits of the servers

[Journal 553](553-left-to-check.md) had four leads on servers. Each was real. This page has the choices that their fixes needed, and that of a fifth loss which an outside trial found. Only the chosen options were built.

## A first server that cannot write its file

One server with a read-only file grew to three, lost its disk, and denied 2 of 2 saved results.

| Option | Verdict |
|---|---|
| A new cluster needs a flag at its first start | Every documented way to start a cluster would break |
| Commands send the servers of their `cluster.toml` | An earlier copy of that file must go on working, and knows no better |
| No addition until every server has a note | Replacing a lost server of three would need a restart of the other two, which then wait for the lost one |
| **No addition that outnumbers the first servers until they have notes** | Chosen. Before that point, the loss of all their disks is the loss of most disks |

A first server that is down during that addition is not asked.

## A rollback of memory and clocks

Servers were frozen with a run queued. Twins with copies of their disks, and clocks an hour ahead, did the run and deleted it. The first servers were thawed and saved the run, and a twin's disk then took that result.

| Option | Verdict |
|---|---|
| A deletion takes no result that it has not seen | A crash and the loss of a ledger would then bring a deleted run back |
| A second record confirms each result | It is complete, but doubles the records that every commit writes |
| A deletion that has heard every store takes nothing unseen | It does not help if a server was away. A run that is done again and deleted after a plain restore would return |
| **A server that has shown the result renews it when the deletion arrives** | Chosen. It costs nothing otherwise |

The first version still lost the result in 1 try of 2 if every server restarted as the later disk returned, since none remembered that it was confirmed.
A server that has not caught up therefore puts such a deletion off for 5 s, in which it finds the result in most stores. Servers that are paused for that long at that moment can still lose it.
In the reverse case, most servers are rolled back with their memory and delete the run, while one is only cut off. That one now keeps its result, and `runs list` says so.

## A list from before a restore

| Option | Verdict |
|---|---|
| An operator's flag moves the list's version forward | A restore of every disk needs no flag |
| Join the two lists | Majorities before and after need not overlap, and the other list's servers may be lost |
| A removed server hands over what it has before it ends | Servers with different lists exchange no records |
| **The working majority overrules the other list** | Chosen. The other servers then join one at a time, and their records are merged |

A trial broke that rule in both directions. Old images of the first servers overruled a cluster that had never stopped, and restored servers that had just restarted were expelled, or waited for ever.
The list that is in use now stays: the one with which an operator has had most servers go on, or else the later one if most of its servers are working, or else the earlier one if most of its are. Only that rule was built.

| Option | Why not |
|---|---|
| Only `--trust-this-disk` lets a list overrule | A restore of every disk and file needs no flag, and would lose results again |
| A later list wins if most of its servers are not on the earlier one | The same loss follows when those servers had failed and are mended |
| The flag makes a new version of the list | A cluster whose servers have never changed would then ignore the addresses and copies in its files |

These gaps are left, from reasoning alone.

- After a restore without the flag, a later disk that returns just as a restored server restarts can still expel that one. Its folder keeps its files.
- Old images that cannot hear the working cluster work as one of their own. When they give way, what only the removed ones have saved stays in their folders.
- If the later list's servers have all restarted and wait, old images overrule them. Their results are denied until they are started again.

## Authorities without an endorsement

c35146c9 added authorities that no key has signed. To believe any caller while a server's disk is empty would let the token into etcd again, and an old disk looks like a current one.
So each server signs what its own file could not vouch for, as soon as it starts. A server that loses its disk before its first start with this version has signed nothing.
If every server that its file names has gone too, it needs the `authority` of the team's `cluster.toml` in its file.

## A deleted run that returns after its witnesses restart

No rule was built, since none can be safe. Call the history that saved the run A, and the one that went on from the old disk and deleted it B.
In the bug, A comes first. If B comes first, and every disk is then restored from the same backup for A, the servers write the same records: neither history has read anything of the other.
Once all servers have restarted, only wall-clock times differ, and in the second order the result must stay. So a rule that keeps the deletion loses a saved result whenever a restore sets the clocks back.
`a_deletion_spares_a_result_that_other_servers_saved_after_it` plays that order.

## The limits that a review had listed

| Limit | Outcome |
|---|---|
| A confirmed result is at first on only two machines, and an absent server is not replaced by itself | Unchanged. Two machines are what `saved` promises, and no rule brings back files whose every disk is lost |
| An upgrade does not outvote damage to sweeps, or to runs without a result | Fixed, and the test is as strict as it was |
| An upgrade with an older or a lost ledger misjudges deletions | Unchanged. The disks are the same in both histories ([journal 170](170-reviewing-one-truth.md)) |
| Only the same build can make tables that were not stored | Unchanged. Other simulation code may give other rows. Trying anyway, and checking the digest, was not built |
| Three servers that joined at once over slow links took over six minutes | They took 136 s in one try, with 60 results of 1 MB. Only what the new servers sent was held to 4 Mb/s, so that trial was milder than the first |
| A returning store waits for a silent witness | Unchanged. [Journal 240](240-a-deletions-witnesses.md) tried giving up on the witness, and the deleted run returned |
| Two ledgers at once are common | A server now asks the others again after its own probe. With every member stopped five times, the servers founded 10 ledgers before, and 5 now. Two ledgers can still each commit a run, and no test holds the count, which depends on timing |
| A removed server's file lets it back in | It does not: the server exits with 2, with its last folder, an earlier one or an empty one. Its token and certificate still work for other programs, until the cluster gets new keys |
| A client of 578639dc is told "missing field `parts`" | It is told that it is of another build |
| An upgrade to another build fails or repeats queued runs | Unchanged. One build must make all the rows of a sweep |
| `save` leaves out `reruns.json`, subfolders and hidden files | It keeps `reruns.json`, and names the others |
| Three tests that a deleted run does not return were replaced | Unchanged. One is restored, one has lost its premise, and the section above shows why the third cannot pass |
| Three reproductions can no longer be set up | Unchanged. They damage etcd's files, which no server reads again, and journal 170 checked the tests that replace them |
| The test of a server that was away only slept | It also waits until the server's lease has ended |
| The tests of five servers set five copies | Both tests and the audit's part have twins with three copies |
