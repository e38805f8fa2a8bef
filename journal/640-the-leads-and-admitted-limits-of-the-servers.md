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

If every server restarts as the later disk returns, none remembers that the result was confirmed, and it is still taken. That is a known issue.
In the reverse case, most servers are rolled back with their memory and delete the run, while one is only cut off. That one now keeps its result, and `runs list` says so.

## A list from before a restore

| Option | Verdict |
|---|---|
| An operator's flag moves the list's version forward | A restore of every disk needs no flag |
| Join the two lists | Majorities before and after need not overlap, and the other list's servers may be lost |
| A removed server hands over what it has before it ends | Servers with different lists exchange no records |
| **The working majority overrules the other list** | Chosen. The other servers then join one at a time, and their records are merged |

A server that has not caught up cannot tell such a list from a true removal in its absence, unless its own list has removed one of that list's servers.
So if the operator has not removed the failed servers, one that returns just as a restored server restarts can still expel that one. Its folder keeps its files.

## A deleted run that returns after its witnesses restart

No rule was built, since none can be safe. Call the history that saved the run A, and the one that went on from the old disk and deleted it B.
In the bug, A comes first. If B comes first, and every disk is then restored from the same backup for A, the servers write the same records: neither history has read anything of the other.
Once all servers have restarted, only wall-clock times differ, and in the second order the result must stay. So a rule that keeps the deletion loses a saved result whenever a restore sets the clocks back.
`a_deletion_spares_a_result_that_other_servers_saved_after_it` plays that order.
