# Checking one truth from outside

A checker who wrote none of the code brought [the cluster's promises](../audit/promise-list.md#6-the-cluster) up to date after [the redesign](160-one-truth.md), and checked them from the documents.
Clients recorded what they sent and got back while machines failed, and a judge read those records afterwards. The programs that are not the audit are the checker's own, and are not part of the project.

Two dev builds were checked: commit 22d35dbb, and then a build whose `crates/cluster` is that of 53e1825c, which has [the review's fixes](170-reviewing-one-truth.md).
Each machine was a network namespace with an ext4 disk, and etcd was 3.4.23. Up to six clusters shared 8 cores of a computer whose load was between 25 and 166.

**The random faults broke no promise in either build. A directed case broke P6.9 and P6.10 at 22d35dbb, as the review had found. Its fix mends both, but for one case of P6.9 that is now a stated limit.**

## What was tried

| Check | At 22d35dbb | With the fixes |
|---|---|---|
| The audit's six parts for clusters | Seed 171001: 106 faults, 3,334 results, 52,437 records and 3,578 pages. All 26 checks were kept, and 34 forgeries caught | Seed 171002: 106 faults, 3,364 results, 48,807 records and 3,635 pages. All 26 were kept, and 34 caught |
| The cluster's part of [the outside check](114-checking-the-promises.md) | Seed 171013: 24 faults, 724 results and 7,627 reads. All 22 promises were kept | Seed 171015: 14 faults, 392 results and 4,180 reads. All 22 were kept |
| A fault while a sweep is submitted | Seeds 171021 to 171026: 105 sweeps, of which 51 were confirmed | Seed 171027: 16 sweeps, of which 7 were confirmed |
| A deletion, and then one old disk | Seeds 171011 and 171012: 18 disks, 72 deletions, 8 cancellations, 12,495 reads and 972 listings | Seed 171014: 8 disks, 32 deletions, 8 cancellations, 4,330 reads and 344 listings |
| A write that arrives late | Seeds 171031 and 171032: 77 requests | Seed 171033: 35 requests |
| An upgrade from 578639dc | Seeds 171001 to 171003: 3 servers, a team's etcd, and 5 servers | Seed 171006: 3 servers |
| Every disk restored | Seed 171044: P6.9 and P6.10 were broken | Seeds 171044 and 171046, on 3 and 5 servers: both were kept. Seed 171041: P6.9 was broken |

Each of the new judges was also given a forged record, and caught it. With the fixes, five servers and a team's etcd were tried only by the audit and in the last row.

- **Sweeps.** A sweep of 410 runs, in three parts, went through a relay that recorded each call. The fault struck after a part or during one, or before, during or after `sweeps/open`. The command was then killed in all but 7 cases.
  etcd was wiped, rolled back, filled or emptied of its keys, or all servers lost power and one its disk. This was done on 3 and 5 servers, and with a team's etcd.
  Every server then listed every confirmed sweep with all 410 runs. No run of an unconfirmed sweep appeared. 46 sweeps were cancelled after they had gone on by themselves, and 12 ran to their end with the digests of one machine.
  A team's etcd was really filled. The servers' own has a quota of 8 GiB, so it was only given the alarm that a full one raises.
- **Deletions.** Results were deleted, and some were saved or run again, mostly while a minority was killed, paused or cut off. One other server then got an empty disk or an old one, or only its old store or old records.
  In most cases the servers that knew better were then killed, paused or cut off, or all power was lost. Finds, listings, fetches and pages never gave a deleted result or denied a kept one. The cluster was whole again within 17.5 s.
- **Late writes.** The first try of a save, deletion, opening, cancellation or `sweeps/forget` was held back. Every server got it after a later command had undone it, with or without a new etcd or an old disk in between. None changed anything.
  The late saves that were looked at were refused because their files were gone, so they say little about the rule for late requests.
- **Upgrades.** 578639dc stored 240 results, deleted others, and left a queued sweep of 420 runs and a cancelled one. One server missed the last changes. In two upgrades the first start lost power.
  After the steps of docs/cluster.md, every result, deletion and sweep was there, and 230 fetched folders had the same tables. That still held with an empty disk and, in three upgrades, with a disk from before the upgrade.
  The queued runs failed with "it was submitted for another build", and the same command then did them. Small clusters of 578639dc and 95afe40e were also upgraded with `cluster down` and `cluster up`.

## What broke

1. **A later disk's deletion took a result that had been done again** (P6.10, P2.3). Every disk was restored from a backup in which the run was queued. The fixed build keeps the result.
2. **A run that was done again and deleted after `--last-survivor` returned with the absent store** (P6.9). The fixed build keeps it deleted if the old disk was copied while the servers that made the first result were running.
   **It still returns if the servers restarted between that copy and the first result.** Journal 170 admits this case, and [the promises](../docs/promises.md#what-no-cluster-can-promise) state it. Nothing is lost.

The review's other loss, of a result that was reused, was not reproduced at 22d35dbb, so this check says nothing of that fix.

The directed case was changed twice. Its first form (seed 171041) asked again for the queued run, which hid the first bug, and it copied the old disk only while the servers were stopped.
Its second form (seed 171042) passed `--seed 0`, which is refused, so it reported the loss of a result that nobody had reused. It now stops if a command fails.

## The outcome for each promise

| Promise | Outcome with the fixes | Evidence |
|---|---|---|
| P6.1 to P6.7, P6.11, P6.13 to P6.15 | Kept | The audit and the outside check |
| P6.8, P6.12, P6.17 to P6.19 | Kept | The audit |
| P6.9 | Kept, but for the limit above | The audit, the outside check, the deletions and the restored disks |
| P6.10 | Kept | The outside check, the deletions and the restored disks |
| P6.16, P6.24 | Kept | The audit, the sweeps and the deletions |
| P6.20 | Kept | Only the full disks among the audit's faults |
| P6.21 | Kept | Clients and workers of two other builds exited with 2. A client of 578639dc is told "missing field `parts`", and not that its build is wrong |
| P6.22 | Kept | The outside check and the late writes |
| P6.23 | Not tried | |
| P6.25 to P6.27 | Kept | The sweeps |
| P6.28 | Kept | The deletions |
| P6.29 | Kept | The upgrades. 95afe40e had one small case, at 22d35dbb |
| P6.30 | Kept at 22d35dbb | An unknown id gave exit code 2 with every server up, and "cannot tell" with one away |
| P6.31 | Kept at 22d35dbb | Another cluster's folder and a later version were refused. Files that no record names were not tried |
| P6.32 | Only etcd 3.4.23 was run | How etcd is used cannot be seen from outside |

## After the last fix

The whole audit ran once on a release build of the cluster's last fix, with seed 724191. It kept all 70 checks, and caught all 104 forgeries.

The case of P6.9 that is still broken has a script, `known-issues/cluster/deleted-run-returns-with-an-absent-store/repro`. It exits with 0 on 578639dc and with 1 now, so the redesign made this case worse.
It is therefore listed as a known issue, and not only as a limit.
