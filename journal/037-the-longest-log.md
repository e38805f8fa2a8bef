# After a power loss, the longest log must lead

## The problem

`an_old_disk_that_looks_just_like_a_power_loss_does_not_make_up_a_quorum` failed once, on a busy machine: it gave up waiting for
the third server. That looked like a slow rejoin. It was a lost result.

We told the test's story 48 times, 8 at once, and kept the logs. Server 3 is killed, server 1's disk is copied, a result is confirmed,
1 and 2 are killed, and 1 returns with the copy.

- In 22 of the 48, no [mark](017-returning-servers.md) showed that the copy was old. From copy to kill took 0.2 to 0.6 s, and marks are made twice a second.
- All three servers then started with their own logs, and raced. Server 2, which alone had the result, won 19 times.
- Three times, 1 and 3 elected a leader without it. The result was gone, and server 2 never caught up.

`docs/cluster.md` listed this as a limit, and the audit slept for 3 s to keep clear of it. But the test was right, and had been passing by luck.

## Options

Only the last was built.

| Option | Misses, or costs |
|---|---|
| Make marks more often | The window shrinks and stays |
| Confirm nothing until marks cover it | Two more rounds of fsyncs before every answer that shows a result. Logs could still part over entries that no user saw, which strands a server |
| Let the longest log go on alone, with `--force-new-cluster` | That drops the entries that it does not know to be committed, and a follower learns that last |
| Give the others a long election timeout | It is safe only for so long, and they must be restarted to get a short one back |
| Start fewer than a majority of those whose logs are behind the longest | We must read etcd's log files, since it answers nothing without a quorum |

Every server must already answer before any starts, so all the logs are there to compare. We need not know which disk is old.
A member votes for no log that is behind its own, so if every possible majority has a longest log in it, the leader has one too.
The server that was held back then rejoins as any other does. A cluster that has a quorum does none of this.

Waiting for a server that will never vote would stop the cluster for good. So three kinds are left out of the comparison: a disk that
marks expose, a server that was half-way through rejoining (it leaves a file to say so), and one whose etcd has given up three times running.

## Measurements

On a shared machine, whose load was not the same for the two rows.

| | Tries | No mark showed the old disk | Result lost | Median time until all three were up, of those with no mark and no loss |
|---|---|---|---|---|
| Before | 48 | 22 | 3 | 1.5 s |
| After | 200 | 57 | 0 | 2.3 s |

The new test takes the luck out: it removes the marks, and makes server 2's etcd 8 s late. Before the change it found the ledger empty.

Seven of the audit's faults for servers, with old and empty disks and a power loss during a rejoin among them, then kept all 13 checks over 307 results.
They were run by the author of this change, with a debug build.

Our reading of etcd 3.4.23's files gave the term and index that etcd itself did, five times over two segments, in 0.02 to 0.07 s each.
No later etcd was tried. If one changes the format, the new test will say so.

## What is left

An old disk still wins if the only longer log is lost or broken as well. That is two disks of three.

Two things from [the audit](029-what-the-audit-found.md) do not share this cause, since both happened with a quorum:

- **The leader's 6 s stall is still unexplained.** We emptied and restarted a server 48 times while writing to another in a loop.
  In 40 no write waited over 0.2 s. In the other 8 the victim had been the leader a moment before, and the first write, sent before the election, hung and hid the rest.
  So a rejoin alone does not seem to do it. A stalled disk was not tried.
- **A fetch still tries for 10 s before it says "not saved".** Asking servers whose leases have lapsed would not help by itself. A server refuses
  to hold files after 5 s without a pulse, and its lease lasts 8 s.
