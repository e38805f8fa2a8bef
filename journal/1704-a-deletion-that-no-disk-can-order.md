# A deletion that no disk can order

[A deleted run is served again](bugs/deleted-run-is-served-again-after-a-rescue.md) if its servers have restarted before an absent disk returns. [Journal 240](240-a-deletions-witnesses.md) left that case. This shows that no rule is safe.

## Two histories

Both begin with three servers that have no run, and a copy of each disk.

| | The deletion is later | The result is later |
|---|---|---|
| 1 | All three save the run | Server 2 is down. Server 1 goes on with `--last-survivor`, and server 3 begins empty |
| 2 | Server 2 is down. Server 1 goes on from its copy with `--last-survivor`, and server 3 begins empty | They do the run and delete it. Their disks are put aside |
| 3 | They do the run and delete it | Servers 1 and 3 start from their copies, with server 2. All three save the run |
| 4 | All start | All start, servers 1 and 3 with the disks that were put aside |

Each step reads only disks that are the same in both histories, and boots are random. So before step 4 the three disks can be equal byte for byte, but for the times of day in them. No process has lived through both events.
On the left the run must stay deleted. On the right it was confirmed as saved after the deletion, with no flag given, and server 2 has its last copy. Any rule that reads those disks gives both the same answer.

## What could tell them apart

| Witness | Why it is not safe |
|---|---|
| The time of day | A machine that is restored from a snapshot, or has lost its battery, has an earlier clock. That is just when these histories arise. So clocks only ever make a deletion take less |
| The kernel's boot id and uptime | It would outlast a restart of the process, as in the bug's script, but not of the machine. A snapshot with memory repeats both |
| Hiding the result, and keeping its files | On the right, that denies a confirmed result |
| The user's word | This is what is done. `status`, `runs show` and `runs fetch` name the run, and deleting it again is final |

Serving a deleted run can be undone, and deleting a saved one cannot. So the behaviour stays.
