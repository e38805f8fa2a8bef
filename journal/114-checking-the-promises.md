# Checking the promises from outside

Each batch of fixes is checked against [the list of promises](../docs/promise-list.md), with a new seed. The outside check and the campaign are the reviewers' own programs, and are not part of the project.

## At commit 5ac316ee

A reviewer who wrote none of the code checked a release build of commit 5ac316ee against the list of 122 promises. The machine has 32 cores, and its load
was between 179 and 653 throughout. Nothing was run again to make it pass, and no failure had to be put down to the load.

**The three automatic checks found no broken promise. Cases made by hand found four bugs, one of which loses data.**

| Check | Command | Result |
|---|---|---|
| The outside check | `check/run --seed 2701051` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught |
| The project's audit | `scripts/audit local --seed 2701051` | 65 of 65 checks kept, and 89 of 89 forgeries caught, in 12 minutes |
| The campaign | `campaign --first N701051 --jobs 2 --seconds 170`, for each style N from 0 to 12 | 2,520 scenarios judged, and 153 refused. It flagged 2, which are traced below |

### What was tried

- **The outside check.** Its live fabric, a Clos of 10 machines under `swift`, met 81 faults while clients sent 36,249 messages. The cluster met 33 faults and
  `run --processes` 76. It drew 436 measuring runs, and all 16 of its directed cases passed.
- **The audit** injected 50 faults into its main cluster, which confirmed 1,736 results, and 62 into its main live fabric, which delivered all of 29,997 messages.
- **The campaign's** scenarios had 29,048 faults and 3.4 million messages. It made 1,881 comparisons of placements and resumed 332 runs.

### The bugs

1. **A folder from an earlier fabric overwrites all of a NIC's backups** (P1.3, P2.1, P2.2, P2.3, P5.1, P5.4, P5.9). A fabric on two machines was ended, and another was started
   by the same command. One NIC then came back with its earlier folder, while the host that had sent to it was down. It served the 12 messages of the earlier fabric
   and copied that journal over its backups, so a message that had been told `delivered` was lost for good. That happened in 3 of 3 tries, and in 1 of 5 with the sender up.
   On several machines a fabric's id is a hash of its options, so the folder is not recognised.
2. **With a team's own etcd, one server alone denies saved results** (P2.1, P2.2, P6.3, P6.9). A server was away while results were saved and deleted. The etcd was then wiped,
   and that server was the first to return. It denied 3 of 3 saved results and served 2 of 2 deleted ones. The saved ones were served again once the others were back.
   It answers without having heard any other store.
3. **A live collective stops for good when a rank loses its disk** (P2.1, P2.2). 8 ms of simulated time after one rank came back with an empty disk, 96 of an all-reduce's 480
   messages were delivered and the rest were `unfinished`. The rank is not told again what it had received. The same loss takes rows from the record: in two other cases it had
   24 of 36 and 108 of 132 deliveries, and `check` did not judge the rest. docs/live.md admits both.
4. **A caller without the token can send more than 64 KiB of headers** (P11.8). A server read 100 kB and answered 401. It refused 120 kB and more. The size of the HTTP library's buffer is not a hard limit.

### The two scenarios that the campaign flagged

- **Seed 6701204 failed 132 messages although its one fault lasted 6 µs.** 144 fail without that fault. Its switches have 2 GB of buffer and hold up to 76 MB for links of 100 Mb/s,
  which takes seconds to drain. None fails with `nic.timeout_action = "probe"`, or with 5 s to give up. The build from before the fixes fails 615.
  This is limit L9, which therefore remains: messages can fail in a fabric that has no fault.
- **Seed 12701095 deadlocks without a watchdog, but the watchdog reported no deadlock.** Without it, the last port of the cycle is paused at 224 µs. The watchdog's releases begin at 216 µs,
  and in its run that port has no long pause. So there was no cycle to report, and P1.6 is kept.

The campaign also gave 19 leads, which are no broken promises and were not traced: 9 runs that took over 2 s of simulated time, 4 that exceeded its CPU time, and 6 in which messages beat their `ideal_ns`.

### Promises whose wording is no longer kept

These are costs of the fixes. Neither automatic check demands the old behaviour, so both pass. Each was seen by hand.

- **P5.12** says that a NIC "carries on with one or two backups down". With one down a message took 0.1 s. With two down there was no answer in 25 s, and the message was delivered once after their return.
- **P5.13** says that a node with its good disk rejoins "by `live up` or `live restart` alone", and **P5.14** that "a killed node costs the others no wait". A NIC that was restarted before its first
  message, while another host was dead, gave no answer in 20 s. It served after `live gone`.
- **P5.11** says that a NIC warns if it has not heard from every host. In that case it now serves nobody as well.
- **P5.21** says that `live up` carries on the fabric in a folder. It refuses the folder of an earlier build with exit code 2, and leaves it unchanged.
- **P7.1** says that a sweep can be given again. It refuses an `--out` that an earlier build wrote.

### Cases made by hand that kept the promises

- **P1.1 to P1.6, P3.6, P3.7.** 1,737 measuring runs had up to four overlapping crashes, cuts, freezes and storms within 300 to 980 ms. They covered all 13 schemes, 1 to 4 planes and timeouts from 1 ms to 4 s.
  No message failed, and both the campaign's judge and `check` passed every run.
- **P1.4, P2.1.** 7 live fabrics carried reads, writes, background load or an all-reduce through four faults each: kills, pauses, `down` and `up`. Each record had exactly the messages of a measuring run, each delivered once.
  In 5 more, hosts came back with old or empty disks. No record had a duplicate; three are those of bug 3.
- **P1.7.** With two servers on one machine and the third down, `save` exited with 3 and called nothing saved.
- **P1.9.** `run scenarios/kestrel.toml` finished under `dcqcn` and `hpcc`, said that no queue overflowed and that senders backed off too late, and passed `check`.
- **P2.2, P2.3, P5.9.** A NIC kept its inbox when its journal and two of its three copies were flipped, cut or zeroed while both leaves restarted. It also did so when every switch and then every host lost its disk, three times over.
  Two NICs whose disks were swapped refused them, and caught up from empty ones.
- **P2.3, P6.3, P6.9.** 8 clusters met 24 compound faults, between saves, deletions and saves of deleted results. Those were old or lost ledgers on all three servers, old or lost stores on two, and damaged records on two.
  No server denied a saved result or served a deleted one at any time.
- **Promises that had not been checked.** One or two cases each kept P4.12, P7.4, P7.10 (`buffer` only), P8.4 and P11.1 (a cluster only). A killed host cost the others no wait, and a stopped one 2 s (P5.14).
  A server closed a silent caller after 30 s, and answered among 1,500 idle connections (P11.8).

P3.14, P6.23, P9.3 and P11.6 were not tried. Nor were the promises of sections 7 to 10 that are not named here, except as far as the audit covers them. The scripts of the known bugs were run only as the 16 directed cases.

### After the fixes for bugs 1 to 3

These were tried on two development builds, one with the live fabric's fixes and one with the cluster's, shortly before they were merged. The whole check and the audit were not repeated on the merged code.

- The scripts of bugs 1 and 3 pass with the changes that became f2dbc829 and 9e4fd38f, and that of bug 2 with the one that became c9e9bf55. Each was run once. Bug 4 [was fixed later](bug-strangers-headers-exceed-the-limit.md).
- `check/run --part live --seed 2701052 --seconds 240` kept 27 of 27 promises through 41 faults. `--part cluster`, with the same options, kept 22 of 22 through 18 faults. All 8 controls were caught.
- 14 more live fabrics carried a scenario's load through four faults each. 13 of them had old or empty disks, and in 6 those came two at a time: two hosts, or a host and a leaf.
  They include the three cases that had failed. Every record had exactly the messages of a measuring run, each delivered once.

## At commit 92ed0e7c

The same programs were run again on the merged fixes, by a developer, at a load of up to 372.

| Check | Result |
|---|---|
| `check/run --seed 2701053` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught |
| `scripts/audit --seed 2701053` | 65 of 65 checks kept, and 89 of 89 forgeries caught |
| The scripts of the 155 reviewed bugs | 154 passed. The other was about the published audit, which this run then replaced |

The campaign and the cases made by hand were not repeated. Reviewers who attacked the fixes found further bugs, and those that are not fixed are in [the known issues](../README.md#known-issues).
