# Checking the promises from outside

Each batch of fixes is checked against [the list of promises](../audit/promise-list.md), with a new seed. The outside check and the campaign are the reviewers' own programs, and are not part of the project.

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

- The scripts of bugs 1 and 3 pass with the changes that became f2dbc829 and 9e4fd38f, and that of bug 2 with the one that became c9e9bf55. Each was run once. Bug 4 [was fixed later](bugs/strangers-headers-exceed-the-limit.md).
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

## At commit 6434f7b9

A reviewer who wrote none of the code checked a release build of commit 6434f7b9 against the list of 122 promises. The machine has 32 cores, and its load
was between 60 and 205. Nothing was run again to make it pass, and no failure had to be put down to the load.

**The outside check and the audit found no broken promise. The campaign found one bug, and cases made by hand found four, one of which loses data.**

| Check | Command | Result |
|---|---|---|
| The outside check | `check/run --seed 2702051` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught. It took 10 min 38 s |
| The project's audit | `scripts/audit local --seed 2702051` | 70 of 70 checks kept, and 104 of 104 forgeries caught, in 14 min 27 s at a mean load of 165 |
| The scripts of the 155 reviewed bugs | `bugs/run --jobs 6`, and the library's script on its own | 154 passed, and none was skipped. The other says that the published audit has 65 checks, where the audit now has 70 |
| The campaign | `campaign --first N720000 --jobs 2 --seconds 170`, for each style N from 0 to 12 | 1,824 scenarios judged, and 99 refused. It flagged 3, which are traced below |

- **The outside check.** Its live fabric met 73 faults while clients made 42,799 requests to send. The cluster met 29 faults and `run --processes` 58.
- **The audit** injected 50 faults into its main cluster, which confirmed 2,035 results, and 64 into its main live fabric, which delivered all of 18,802 messages.
- **The campaign's** scenarios had 20,954 faults and 3.2 million messages. It made 1,326 comparisons of placements and resumed 239 runs.

### The bugs

1. **A deletion that an absent server brings back destroys a result that was saved after it** (P2.3, P6.3, P6.10). A result was deleted, and the ledger then went back to before that while the servers that knew of the deletion were absent.
   The run was saved again, and the cluster said that it was saved on 2 machines, although it had only found the old record. When the absent server returned, every server denied the run, and its files were removed once they were old enough.
   A run that was asked for with `run --cluster` was denied in the same way.
2. **A result that is deleted while a store is unheard comes back with that store** (P6.9). Only an absent server had the result. It was saved or simulated again, and then deleted. When that server returned, every server served the run again.
   Bugs 1 and 2 showed with `--trust-this-disk`, with `--last-survivor`, and with no flag when five servers had their team's etcd restored from a backup. The build of 0a7ccf02 has both.
3. **The watchdog breaks a deadlock by a release, and does not report it** (P1.6, P8.2). In the campaign's seed 12720149, the 8 ports of a cycle are all paused from 4.65 ms, and without a watchdog they stay so.
   The watchdog first acts at 7.03 ms, and a timed XON breaks the cycle at 7.13 ms. There is no `deadlock` or `slow_cycle` row, so the scheme is ranked. With a bound of 12, 20 or 40 ms in place of 10 ms, the deadlock is reported. The cause was not found.
4. **The page of runs says "There are none."** with no warning, while an unheard store has a confirmed result (P6.24). docs/cluster.md admits that the page has no warning.
5. **The reason why no scheme is recommended follows the wrong sentence.** In the verdict of `run deadlock`, "That is because dcqcn deadlocked" comes after the sentence about the queue limit, and reads as its cause. No figure is affected.

The tests of the three known issues all still show their bugs, which break these promises:

- A live scenario's own load is delivered again after old disks (P1.4, P2.1, P2.2).
- A deleted result is served while its deletion is away (P6.9).
- A scheme is blamed for a collision that it hides (P8.7).

The README's limits that have no test were not tried.

### The other scenarios that the campaign flagged

- **Seed 12720056 deadlocks without a watchdog, but no deadlock was reported.** The watchdog reported the cycle as a `slow_cycle` at 0.43 ms, and its releases made the two runs differ from 0.46 ms. The deadlock of the other run began at 3.7 ms. So P1.6 is kept.
- **Seed 5720006 stopped the campaign's judge,** which expects every run that is refused for its bound to name another. Under the `drop` watchdog the run is refused, and says that no bound can be promised. docs/faults.md says so too,
  but the wording of P3.9, "names a bound that then holds", is not kept for that watchdog.

The campaign also gave 12 leads, which are no broken promises. Five runs took over 2 s of simulated time, and were not traced. One exceeded its CPU time, and finished in 71 s when it was given longer. Six resent packets without a loss.
Five of those use selective repeat, and the three that were compared have the same digests with the build of 0a7ccf02. The sixth, seed 8720098, has cables of 2 km and gives up after 200 µs. It fails 667 messages without a fault, and none with 1 s to give up.

### Cases made by hand that kept the promises

- **P1.3, P1.4, P2.1 to P2.3, P5.1 to P5.9, P5.19.** 12 live fabrics on 1 to 3 machines met 445 kills, pauses and shutdowns, with 137 old, empty or damaged disks. Those on several machines were started one machine at a time, and some machines were killed or emptied before all had met.
  Clients sent 11,726 messages of up to 120 kB on five priorities, and each arrived once, whole and in order. Eight of the fabrics also carried a scenario's load, and their records had exactly the messages of a measuring run.
- **P2.3, P5.9.** In 10 cases a replaced NIC woke while its leaf and backups restarted with good, old or empty disks. It answered no request, and nothing was lost. A fabric also carried on after its `fabric-id` was damaged, emptied or deleted.
- **P5.7.** 21 live fabrics with tight settings carried an incast of large messages, 12 of them through a storm, a freeze or a crash of the receiver. No message failed.
- **P6.1, P6.3, P6.9.** 4 clusters of three or five servers met 14 losses of all power with an old or empty disk, between 202 saves, 102 deletions and 85 runs. No saved result was denied, and a deleted one was served only as the known issue says.
  In 12 of the 14, the majority that was told to trust its disks did not answer until the others returned. In a directed case of the same kind that was because one server knew the other's disk to be old. So these cases tested little of what follows such a flag.
  Results whose files were away were asked for again, cancelled and deleted, and all was right when the files returned and after the ledger was lost.
- **Upgrades.** Clusters of 95afe40e and 0a7ccf02 kept their results and deletions through an upgrade with one empty disk. A folder that is saved again after the upgrade gets another id, so it is listed twice ([since fixed](bugs/folder-saved-again-after-an-upgrade-is-listed-twice.md)).
- **P3.14.** A debugger made a switch panic in a run, a sweep and a search. Each such run was `incomplete` for `invariant_violated` and `check` exited with 3. The run that was examined had no digest and no messages, and `--resume` did not try it again.
  Its tables are empty, where docs/model.md says that it has none. A false counter, and a panic under `--processes` or on a cluster, were not tried.
- **P6.23.** Under a real Slurm of two nodes, tasks were requeued within 17 s after SIGKILL, SIGTERM, the loss of a node and a restart of the controller. A sweep's 24 digests were those of one machine. The systemd unit passes `systemd-analyze verify`, but was not run.
- **P11.6.** 21 jobs were submitted through the API that named files by absolute paths, by `..` or through `/proc`, or had such names for their inputs. Each failed or was refused.
- **P7.6 to P7.9, P8.1, P8.6, P9.1 to P9.4.** `advise` answered 34 drawn scenarios: 10 `meets`, 6 `not_found` and 18 `impossible`, each the same on 1 and 3 threads. Every `meets` held when its seeds were run again, and no run of `pfc-only` contradicted a bound.
  All 16 exports had the digest of `advised.toml`. The 13 that had nothing inexpressible but the watchdog also kept their digest through an import.
- **P7.1 to P7.5, P7.10.** `sweep`, `tune`, `buffer`, `advise` and `run --resume` were killed or interrupted 35 times. They ended with the same files, apart from a sweep's `state.json`, which has its process id, and the page of `run`, whose difference was not examined.
  Sweeps reused runs only with the same inputs and build, refused a bad point before any run, and kept their runs when cancelled.
- **P8.2 to P8.4, P8.7, P9.7.** Six verdicts with deadlocks, storms, overflow and lost messages were read. 270 figures for reads, fairness, pauses and the last delivery agreed with the tables, and one capture had the packets of its port's counters.
- **P9.5, P9.6, P10.1 to P10.3.** 800 mutated scenarios, flow files, topologies and configurations each worked or got exit code 2 with a place. Seven oversized or wrong inputs were refused before any run.

### Not tried

P7.9 with `--cluster`, the confidence of P8.5, the causes and `explain` in P8.7, P8.8, the Perfetto export of P9.7 and Chakra traces in P9.6 were not tried. Nor was P4.1 on arm64, or P1.9 at its full size.
P11.1, P11.5, P11.7 and P11.8 were tried only as far as the audit and the bugs' scripts cover them.

### What became of these bugs

All five were fixed after this check, and their scripts pass. A narrower form of the third remains, and is in [the known issues](../README.md#known-issues).
The load that was delivered again after old disks was fixed too. The two sentences that the checker found untrue were corrected.

## At commit 87f35c0b

A developer ran these on release builds, after the attacks on that batch of fixes. The audit, the campaign and the cases made by hand were not repeated.

| Check | Result |
|---|---|
| `check/run --seed 2702053`, at 87f35c0b | 71 promises kept, 0 broken, 0 untried |
| The scripts of the 155 reviewed bugs, at df23e422 | All passed |

The attacks found bugs that this check does not meet. Nine are open, and are in [the known issues](../README.md#known-issues). One of them loses data.

## At commit 2063980c

A reviewer who wrote none of the code checked a release build of commit 2063980c against the list of 122 promises. The machine has 32 cores, and its load was between 95 and 280.
Nothing was run again to make it pass. The fixes that followed that commit are not covered.

**The outside check, the audit and the bugs' scripts found no broken promise. A case made by hand found one, in the verdict on two seeds.**

| Check | Command | Result |
|---|---|---|
| The outside check | `check/run --seed 2703051` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught. It took 8 min 11 s |
| The project's audit | `scripts/audit local --seed 2703051` | 70 of 70 checks kept, and 104 of 104 forgeries caught, in 12 min 24 s |
| The scripts of the 155 reviewed bugs | `bugs/run --jobs 4` | 154 passed. The library's script must be compiled, and was left out |
| The campaign | `campaign --first N730000 --jobs 1 --seconds 120`, for each style N from 0 to 12 | 367 scenarios judged, and 22 refused. It flagged 1, which is traced below, and gave 5 leads |

- **The outside check.** Its live fabric met 74 faults, the cluster 32 and `run --processes` 66.
- **The audit** injected 50 faults into its main cluster, which confirmed 1,919 results, and 62 into its main live fabric, which delivered all of 27,043 messages.
- **The campaign's** scenarios had 4,439 faults and 534,296 messages. It made 273 comparisons of placements and resumed 50 runs.

### The bug

**On two seeds, the verdict chooses one of two equal schemes "with 95% confidence" about one time in ten** (P8.5). Two reads share an uplink on half of all seeds, and DCQCN is compared with itself under another hash.
Over 1,500 seeds the two are within 1%. Of 300 verdicts on two seeds each, 14 chose the one and 16 the other, as `--seed 1028` and `--seed 1064` do. The figure has only two values, so if the same scheme is unlucky twice,
the ratios have no spread and Student's t is sure. [The guard against that](bugs/confidence-is-below-95-percent.md) covers only counts and infinite figures. Drawn start times, which make the ratios differ a little, gave 21 clear calls in 200.

Three seeds gave 10 clear calls in 300, and five gave 7, which keeps the promise. So did background traffic on five seeds, with 2 in 200.

### What the campaign flagged

**Seed 4730026 fails 264 of 510 messages, although all its faults heal.** It fails 258 without any fault. Under `credit`, 255 senders ask one receiver at once, and the scenario puts their requests in the trimmed packets' queue, which it limits to 1 kB.
The senders ask again in step, so the switch drops nearly all of each round's requests, and half of them hear nothing for 1 s. None fails with a limit of 4 kB, with another priority for trimmed packets, or with 20 s to give up.
That keeps the words of P3.6, so it is not counted as a broken promise. The build of 95afe40e fails 304.

Four of the leads took over 2 s of simulated time, and the fifth resent a packet without a loss, under selective repeat. All five delivered every message, with the digests of d88f3357, and were not traced further.

### Cases made by hand that kept the promises

- **P2.2, P2.3, P6.1, P6.3, P6.9, P6.10, P6.13, P6.14.** 10 clusters of three or five servers (seeds 11 to 17 and 21 to 23) went on from an old disk 74 times, by `--trust-this-disk` or `--last-survivor`, while the servers that knew better were dead or paused.
  The same few runs were saved or simulated 649 times and deleted 406 times, in both histories. Every cluster healed, and none of 49,182 reads denied a saved result. Once healed, no server gave a deleted run as finished.
  15 were disputed, and each stayed settled through a loss of all power, some with an empty disk.
- **P1.3, P1.4, P2.1, P2.2, P5.1 to P5.5, P5.9.** In 4 live fabrics (seeds 31 to 34) a NIC restarted 84 times with a good, old, empty or damaged disk while a plane was dead or paused, and carried on each time. In 4 more (seeds 61 to 64) one of its backups
  lost its disk too, 38 times. In 9 of those the clients waited for the plane, as docs/live.md says. Each of 18,396 messages arrived once, whole and in order.
- **P1.4, P5.19.** In 6 live fabrics (seeds 41 to 46) a rack was killed and replaced twice, with restarts and emptied disks before `live gone`. Each replacement asked for that word, and served its clients meanwhile. Every message was delivered once. The earlier rack did not run on in these cases.
- **P6.16, P7.5.** One folder left three sweeps and a search in a cluster's queue. `sweep --cancel` exited with 3 without a quorum, and ended them all while a server with a new disk was paused. They stayed cancelled through a loss of all power, and another folder's overlapping sweep finished.
- **P4.1 to P4.4.** 7 runs of 4,096 hosts at 800 Gb/s (seeds 51 to 57) were stopped or killed 35 times, and resumed on threads or in processes. Each stopped within 1 s, and ended with the digest and tables of an undisturbed run.
  Two more signals had no effect. The script had started those commands with SIGINT ignored, which lasts until they install their handler. With the default disposition, SIGINT stopped the command at each of 11 moments from 2 ms on.
- **P8.5.** In 200 verdicts on three schemes and five seeds, no gap was sure with the wrong sign. But in 145 the interval between DCQCN and TIMELY was exactly zero, since they differ only on some seeds, by 1.1% on average. docs/verdict.md warns of events that no seed drew.
- **P8.8, in part.** The library's three examples, from a development build of the same code, gave the command's digests, figures and verdicts. A comparison that was cancelled half-way gave an error and no verdict in all of 26 tries, and the same results once resumed.
  No new program was written against the library, so its folders and its other errors were not compared.

## At commits 69796713 and c413d341

A developer ran these on release builds, after the attacks on that batch of fixes, at a load of up to 360. The cases made by hand were not repeated.

| Check | Result |
|---|---|
| `check/run --seed 2703052`, at 69796713 | 71 promises kept, 0 broken, 0 untried |
| `scripts/audit local --seed 2703053`, at c413d341 | 70 of 70 checks kept, and 104 of 104 forgeries caught |
| The scripts of the 155 reviewed bugs, at c413d341 | All passed |

## At commit 67b97388

A reviewer who wrote none of the code ran `check/run --seed 2704051` on a release build. It found 71 promises kept and none broken. Cases made by hand then found nine bugs, which are all fixed.
The reviewer's fuller account was lost before it was saved here.

- A verdict lacked a run after [a failed listing](bugs/run-passes-over-a-scheme-folder-that-it-cannot-list.md), [a failed read](bugs/run-that-fails-one-read-is-left-out-of-the-verdict.md) or [a move that left a link](bugs/report-passes-over-a-linked-run.md).
- [A copy was judged by earlier requirements](bugs/copy-or-old-result-is-judged-by-earlier-requirements.md), and [a slow run replaced a later verdict](bugs/slow-run-replaces-a-later-verdict.md).
- [A sweep reused a result under another's name](bugs/stored-result-under-another-key-is-reused.md), and [a store that could not be listed counted as empty](bugs/store-that-cannot-be-listed-counts-as-empty.md).
- `config import` refused our own exports of [one server](bugs/export-of-one-server-cannot-be-imported.md) and of [jobs with different channels](bugs/export-of-jobs-with-different-channels-cannot-be-imported.md).

## At commit 9569014f

A reviewer who wrote none of the code checked a release build of commit 9569014f against the list of 122 promises. The machine has 32 cores, and its load was up to 354.
Nothing was run again to make it pass. The fixes that followed that commit are not covered, and nor is what other reviewers found in it.

**The outside check found no broken promise. The campaign and the cases made by hand each found one small bug, and neither loses a result. The eight known issues all still show.**

| Check | Command | Result |
|---|---|---|
| The outside check | `check/run --seed 2705051` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught. It took 8 min 2 s |
| The campaign | `campaign --first N750000 --count 2000 --jobs 1 --seconds 100`, for each style N from 0 to 12 | 690 scenarios judged, and 41 refused. It flagged 3, which are traced below, and gave 6 leads |
| The known issues | each `repro` in `known-issues/`, once | All 8 show their bugs |

- **The outside check.** Its live fabric, of two planes under `pfc-only`, met 77 faults while clients sent 30,863 messages. The cluster met 33 faults and `run --processes` 58.
- **The campaign's** scenarios had 7,611 faults and 1.2 million messages. It made 519 comparisons of placements and resumed 96 runs.

### The bugs

1. **A power loss empties the notes of what a sweep's runs varied** (P7.1). `runs/<key>.varied` is not synced, and is not written again for a result that is reused. So it stays empty when the command is given again.
   That happened in 3 of 3 directed cases, and to `tune`, `buffer` and `advise` too. Only the listings of `serve` read those notes. No table or verdict is affected.
2. **The interval between samples of queues changes a frozen run's digest** (the campaign's test of P4.12). Seed 7750001 has no watchdog, and ends as a deadlock at 1.8 ms with samples every 50 µs, but at 1.7 ms with samples every 7 µs or 1 ms.
   Its counts of pauses differ accordingly. A sample counts as an event when the engine decides that nothing more will happen. Tracing alone changes nothing, and the builds of 95afe40e and d88f3357 do the same.

The known issues break P1.3, P2.2, P2.3 and P5.4 (every disk is rolled back), P6.7 (a leader that skipped its log), P6.9 (a deletion that is away), P6.3 (a rollback with memory, and the ids of an unknown build), P1.6 (a deadlock that moving traffic holds) and P8.7 (two wrong causes).

### The other scenarios that the campaign flagged

- **Seed 12750013 reports five deadlocks, and finishes without a watchdog.** Its bound is 300 µs. The watchdog's releases begin at 0.24 ms, and the first report is at 3.8 ms, so the two runs cannot be compared. Every port of each cycle was paused at its report.
  With bounds of 600 µs to 10 ms none is reported, and without a watchdog 23 of 30 seeds deadlock. The reports were neither shown to be false nor proved true.
- **Seed 6750021 stopped the campaign's judge,** as seed 5720006 did before. Under the `drop` watchdog it is refused without a bound that would hold, which docs/faults.md admits and the wording of P3.9 does not.

Of the leads, two took over 2 s of simulated time, two exceeded their CPU time, and in two a message beat its `ideal_ns`. They were not traced.

### Cases made by hand that kept the promises

In the first three, up to six faults overlapped. Besides kills, pauses, partitions and power losses, those were frozen, full and failing disks, reset connections and links of 100 kb/s. Later seeds added a lack of file descriptors, and system calls that failed or were slow.

- **P1.1, P1.3 to P1.5, P2.1 to P2.3, P5.1 to P5.6, P5.8, P5.9, P5.13, P5.16, P5.19, P5.21.** 15 live fabrics of 2 to 5 hosts on 2 to 8 machines (seeds 3, 6 to 11, 20, 24 to 29 and 33) met 524 faults, with 221 old, empty or damaged folders of nodes.
  Clients sent 94,996 messages, and two clients on each host raced to send different payloads under one key. Seven fabrics gave up after 2 or 4 s, and 487 of their messages failed. Every other message arrived once, whole and in order, and none was told both outcomes.
  Seven also carried a scenario's load, and their records had the messages of a measuring run, each delivered once.
- **P2.3, P5.4, P5.8, P5.9.** In 5 more (seeds 44, 45, 47, 52 and 57) a NIC was replaced 65 times while the earlier one was paused or ran on. Their address went to and fro, while switches and backups failed, 33 times with an old or empty disk.
  Of 63,277 messages, 38 failed under a short time to give up, and the rest arrived once.
- **P1.7, P6.1 to P6.3, P6.5, P6.6, P6.9 to P6.11, P6.13, P6.14, P6.22, P7.9.** 8 clusters of three or five servers (seeds 1 to 8) met 286 faults, with 48 old, empty or damaged disks. They also lost all power 27 times, and went on from their own disks 13 times by `--trust-this-disk` and 6 times by `--last-survivor`.
  Runs were saved 2,089 times, asked for 1,693 times and deleted 1,855 times. None of 32,326 answers denied a confirmed result or gave a deleted one. 109 sweeps and searches wrote the tables and scenarios that one machine does.
- **P4.3, P4.4, P4.11, P7.1.** 120 commands (seeds 300 to 419), 20 each of `run`, `sweep`, `tune`, `advise`, `buffer` and `config export`, met 236 power losses, I/O errors, full disks and signals, some only after they had ended. Each was given again, and then lost power once more.
  All had an undisturbed command's files, leaving aside bug 1, hidden files and the counts of reused runs. Pages were only checked to be there. Two searches also kept the tables of one run, which they otherwise remove. 84 earlier commands met bug 1, and were not judged further.
- **P8.1, P8.3, P8.4, P8.7 in part, P9.7 in part.** In 101 drawn comparisons of 2 to 6 schemes (seeds 1 to 41 and 100 to 159), 10,670 figures agreed with the tables, and so did every pass and failure. `UNDELIVERED` was printed in all 12 that lost messages. Captures and Perfetto traces were written, but not decoded.
- **P5.12, P5.14, P5.15, P5.17, P5.18, P5.20.** A killed host cost no wait, and a stopped one 2 s. A NIC with a full disk said so, and lost none of 30 messages. 4 live fabrics had exactly the messages, pauses and drops of a measuring run.
  The limits on lines, payloads and connections held. An inbox took 16 messages of 8 MiB, which is 4 KiB over its limit as the protocol counts it, and three more arrived once after its disk was lost. With two backups down a NIC waits, as before.
- **P6.8, P6.16 to P6.19, P6.21, P6.24.** One case each kept these. The run whose workers were killed failed after 8 attempts, where docs/cluster.md says 6; whether backup attempts account for that was not examined.
- **P6.12.** With one server killed, a new run took under 2 s. With one paused, it was finished after 6 to 14.7 s in 9 cases, and in one of three others the whole command took 15.5 s, at a load of over 150.
  The command can wait 5 s for the paused server, and the next server 5 s more. So the 15 s have little room.
- **P1.9.** `run kestrel` finished under `dcqcn` and `hpcc`, said that no queue overflowed and that senders backed off too late, and passed `check`.
- **P7.6 to P7.8, P9.4.** `advise` answered 14 drawn scenarios. All 5 `meets` held on their seeds, and no scheme passed in the 9 that were `impossible`. All 14 exports kept their digest through an import.
- **P3.11, P10.1, P10.4.** Each file of a run was flipped, cut, removed, swapped or made a link, in 90 cases. `check` passed none, and no export or verdict changed. 700 mutated scenarios, flow files and configurations each passed `describe` or `config import`, or got exit code 2.
- One to four cases each kept P4.12 (tracing and requirements), P7.2 to P7.5, P7.10 (`buffer` only), P11.1, P11.5 (labels only), P11.7 and P11.8.

### Not tried

The audit and the scripts of the reviewed bugs were not run, but for the 16 directed cases of the outside check. P3.13, P3.14, P4.13, P6.23, P8.2, P8.5, P8.6, P8.8, P9.1 to P9.3, P9.5, P9.6, P10.2, P10.3 and P11.6 had no case of their own, and nor did P4.1 on arm64 or the causes in P8.7.
P6.20 was tried only as a fault of the clusters above. How long a live message had waited before it failed (P5.7) was judged only by the outside check. No cluster here used a team's own etcd, or trusted an old disk.

## At commit 4a2d25cd

A reviewer who wrote none of the code checked a release build of commit 4a2d25cd. The three checks ran side by side on a machine of 32 cores, whose load was up to 324.
Nothing was run again to make it pass. Any fixes that followed that commit are not covered.

**The outside check, the audit and the campaign found no broken promise.** No cases were made by hand, and those found most of the bugs above.

| Check | Command | Result |
|---|---|---|
| The outside check | `check/run --seed 2705052` | 71 promises kept, 0 broken, 0 untried. All 11 controls were caught. It took 8 min 12 s |
| The project's audit | `scripts/audit local --seed 2705053` | 70 of 70 checks kept, and 104 of 104 forgeries caught, in 12 min 28 s |
| The campaign | `campaign --first N760000 --jobs 1 --seconds 60`, for each style N from 0 to 12 | 539 scenarios judged, and 29 refused. It flagged none, and gave 3 leads, which are traced below |

- **The outside check.** Its live fabric, a Clos of 6 hosts under `credit`, met 82 faults. The cluster met 29 faults and `run --processes` 65.
- **The audit** injected 50 faults into its main cluster, which confirmed 2,502 results, and 62 into its main live fabric, which delivered all of 25,946 messages. [Its figures](../audit/README.md#figures) have the rest.
- **The campaign's** scenarios had 5,397 faults and 1.0 million messages. It made 416 comparisons of placements and resumed 70 runs.

### The campaign's leads

- **Seed 8760059 takes 107 s of simulated time to deliver 88 MB under `swift`,** and 84 s without its fault. It has incasts at a slow receiver, and delivers all of its 971 messages. With `scheme.swift.min_window = 1.0` it takes 122 ms, and under `dcqcn` 152 ms.
  So the cause is Swift's gap between packets, which [its page](../docs/schemes/swift.md) describes. The build of 95afe40e takes 292 s.
- **In seed 8760009 one message took 88% of its `ideal_ns`.** Without the scenario's 30 faults, none takes under 90%. That fits [a detour](bugs/messages-beat-their-ideal-time.md), but the message's path was not examined.
- **Seed 3760027 exceeded the campaign's 10 s of CPU time.** Given longer, it delivered all of its 35,729 messages and passed `check`.

### Not tried

The scripts of the known issues and of the reviewed bugs were not run, but for the directed cases of the outside check. So this check says nothing of [the known issues](../README.md#known-issues).
The 51 promises that the outside check leaves out were tried only as far as the audit and the campaign cover them.

## At commit 2e271e80

A developer ran the scripts of the 155 reviewed bugs on a release build, and all passed. The product's code changed after that only in how losses rank variants that cut their collectives differently.
