# The audit's history

The recorded runs of [the audit](../docs/promises.md) before the latest, and what failed in them. The latest is under [Figures](../audit/README.md#figures).

## From 6434f7b9 to c413d341

These are the whole runs that [the journal](114-checking-the-promises.md) records. Each was on one machine.

| Build | Seed | Result |
|---|---|---|
| c413d341 | 2703053 | 70 of 70 checks kept, and 104 of 104 forgeries caught |
| 2063980c | 2703051 | 70 of 70 checks kept, and 104 of 104 forgeries caught, by a checker who wrote none of the code |
| 6434f7b9 | 2702051 | 70 of 70 checks kept, and 104 of 104 forgeries caught, by a checker who wrote none of the code |

The run at 6434f7b9 took 14 minutes on 32 cores, at a load of up to 205, because other tests ran beside it.

| Part | Minutes | Faults injected | Checked |
|---|---|---|---|
| `scenarios` | 3.1 | 822 in scenarios | 43,392 messages, 104 results against a reference |
| `interruptions` | 0.9 | 16 | 37,318 messages, 17 results against a reference |
| `live` | 2.7 | 64 | 18,802 messages, 6,243 probes |
| `impatient` | 3.1 | 6 | 4,956 messages, 7,273 probes |
| `limits` | 3.7 | 14 | 44,895 messages, 2,605 probes |
| `layouts` | 2.3 | 46 | 25 directed cases |
| `twin` | 0.6 | 3 | one live fabric against its run |
| `cluster` | 12.0 | 50 | 2,035 results, 14,959 records, 7,921 files, at most 29 s without a new result |
| `five` | 4.3 | 17 | 530 results, 5,898 records, 3,361 files, 728 pages, at most 30 s without a new result |
| `own_etcd` | 2.6 | 9 | 410 results, 3,630 records, 1,681 files, 478 pages, at most 23 s without a new result |
| `survivor` | 1.5 | 6 | 128 results, 1,710 records, 593 files, 203 pages, at most 15 s without a new result |
| `queue` | 3.6 | 8 | 615 results, 5,184 records, 2,451 files, 754 pages, at most 8 s without a new result |
| `crashes` | 3.2 | 14 | 646 results, 5,391 records, 2,595 files, 755 pages, at most 4 s without a new result |
| `studies` | 2.5 | 55 | 11 studies against a reference, 556 results after a fault |

## From 79cfe46 to 92ed0e7c

The developers ran the audit, whole or in part, many times in this span, and did not write every run down. These are the whole runs of which there is an account.

| Build | Seed | Result |
|---|---|---|
| 92ed0e7c | 2701053 | 65 of 65 checks kept, and 89 of 89 forgeries caught |
| 5ac316ee | 2701051 | 65 of 65 checks kept, and 89 of 89 forgeries caught, by a checker who has not read the code |
| 95afe40e | 20270105 | 65 of 65 checks kept |
| Just after 193a9716 | That of the run below | 65 of 65 checks kept |
| Just before 193a9716 | Not recorded | **It lost a result**: see [Q](#what-failed) |

Between 95afe40e and 5ac316ee, one run of the cluster's parts broke `cluster.commands_wait_or_say_why`. It was of a development build from before commands submitted a forgotten sweep again.
After 92ed0e7c, `--part limits --rounds 1 --seed 11` broke `live.queues_are_bounded`. Its story killed every receiver of a host that had restarted before its first message, and which therefore
waited for them, as it must. The story now delivers one message first, and a second reviewer found it as strict.

## The run at 79cfe46

A checker who has not read the code ran it once on one machine, and once on twenty.

### On one machine

`--seed 1` took 10 minutes on 32 cores, at a load of 11 to 55. 63 of the 64 checks were kept, none broke, and 85 of the 87 forgeries were caught.
**It did not reach its end**: the audit itself crashed in `studies`, so one check and two forgeries were not tried. See [O](#what-failed).

That fault was corrected, and `--part studies --seed 1` was run once. It kept that check, and caught all its forgeries, but **it failed** `studies.same_answer` once.
A resumed comparison's `verdict.json` had a note that an undisturbed one lacks: see [P](#what-failed).
That was mended in 1964719. The whole audit was not repeated then; only `studies` was, by the mend's author, and it kept its 6 checks.
No check found a lost result or a wrong figure.

| Part | Minutes | Faults injected | Checked | Violations |
|---|---|---|---|---|
| `scenarios` | 6.0 | 716 in scenarios | 40,192 messages, 3,461,521 drops, 852,277 pauses; 96 results against a reference | 0 |
| `interruptions` | 0.9 | 16 | 37,318 messages; 19 results against a reference | 0 |
| `live`, `impatient` | 1.7, 1.4 | 60 | 22,491 messages, 7,175 probes | 0 |
| `limits` | 4.0 | 14 | 201,180 messages, 2,900 probes | 0 |
| `twin` | 0.4 | 3 | one live fabric against its run | 0 |
| `cluster` | 8.3 | 43 | 2,335 results, 17,425 records and 9,075 files read back. Work resumed within 8.5 s | 0 |
| `five` | 3.1 | 17 | 446 results, 7,201 records, 624 pages, 622 calls by a stranger. Work resumed within 11.0 s | 0 |
| `own_etcd` | 1.9 | 8 | 595 results, 4,025 records, 427 pages, 310 calls by a stranger | 0 |
| `survivor` | 1.1 | 6 | 252 results, 1,609 records, 193 pages, 203 calls by a stranger | 0 |
| `queue` | 2.0 | 8 | 547 results, 5,470 records, 14 choices between owners | 0 |
| `crashes` | 2.5 | 14 | 853 results, 7,409 records, 3 runs from a checkpoint | 0 |
| `studies`, **cut short (O)** | 0.5 | 38 | 7 studies against a reference, 527 results after a fault | 0 |
| `studies`, corrected and alone | 1.1 | 55 | 11 studies against a reference, 599 results after a fault, a report of 2,397,513 messages | **1 (P)** |
| `crashes` alone, with `--fault a_run_always_kills_its_worker --rounds 4` | 3.3 | 29 | 1,680 results, 11,264 records | 0 |

A run that kills its worker was tried five times in all. No attempt began after its sixth loss. Repeats that were already under way
still count, so it cost 6, 8, 7, 7 and 7 workers.

### That build on 20 machines

They were virtual, and their traffic went through tunnels. For 7 minutes the same faults met a cluster, a live fabric and measuring runs: four partitions
(one of them one-way), a pause, and power losses of one site, two sites and everything. A server, a worker and a machine with three switches were then destroyed.
The server and that machine were replaced. 34 checks were kept, with 48 forgeries caught, and none broke. **The other 30 were not tried**, those of N and P among them.

| | Checked | Violations |
|---|---|---|
| 3 servers and 8 one-core workers | 11,065 results, 18 split runs, 26,777 records, 36,648 files and 2,732 pages read back | 0 |
| Then a loss of all servers' power and of two disks, and `--last-survivor` | 1,406 more results. The earlier ones were still in all three ledgers, and on all three disks | 0 |
| A live fabric of 16 hosts, on 4 machines | 74,596 messages, all delivered once; 21,478 probes | 0 |
| Measuring runs on 3 machines, cut short by 10 power losses | 44 results against an undisturbed one, 9 of them from a checkpoint | 0 |

With a quorum, work resumed within 4.7 s, and no wait for a result exceeded 3.4 s. After `--last-survivor` it took 10.0 s.

The live nodes' status was read only once, after the last fault; on one machine it is read after each.
The cluster's clients ran for 500 s, as [the time before](#the-same-build-on-20-machines). Such machines' speeds vary by up to a factor of two.

## The run at f89c7e2

A checker who has not read the code ran it once on one machine, and once on twenty.

`--seed 1` took 10.5 minutes on 32 cores, at a load of 22 to 45. 63 of the 64 checks were kept, and all 87 forgeries were caught.
**It failed** `cluster.a_crashing_run_fails_alone` once. A run that kills its worker was given up after 10 lost workers, and not 6: see [N](#what-failed).
No check found a lost result or a wrong answer.

| Part | Minutes | Faults injected | Checked | Violations |
|---|---|---|---|---|
| `scenarios` | 5.5 | 716 in scenarios | 40,192 messages, 3,461,521 drops, 852,277 pauses; 96 results against a reference | 0 |
| `interruptions` | 0.9 | 16 | 37,318 messages; 18 results against a reference | 0 |
| `live`, `impatient` | 1.7, 1.4 | 60 | 25,548 messages, 7,536 probes | 0 |
| `limits` | 3.8 | 14 | 194,212 messages, 2,747 probes | 0 |
| `twin` | 0.4 | 3 | one live fabric against its run | 0 |
| `cluster` | 8.7 | 43 | 2,487 results, 17,915 records and 9,626 files read back. Work resumed within 8.1 s | 0 |
| `five` | 3.3 | 17 | 502 results, 7,570 records, 724 pages, 665 calls by a stranger. Work resumed within 9.5 s | 0 |
| `own_etcd` | 2.0 | 8 | 598 results, 4,956 records, 538 pages, 377 calls by a stranger | 0 |
| `survivor` | 1.0 | 6 | 174 results, 1,535 records, 174 pages, 188 calls by a stranger | 0 |
| `queue` | 1.9 | 8 | 595 results, 5,470 records, 16 choices between owners | 0 |
| `crashes` | 2.7 | 18 | 1,052 results, 9,124 records, 3 runs from a checkpoint | **1 (N)** |
| `studies` | 1.0 | 55 | 11 studies against a reference, 587 results after a fault, a report of 2,397,513 messages | 0 |

### The same build on 20 machines

The machines and faults were those of [the time before](#on-20-machines).
34 checks were kept, with 48 forgeries caught, and none broke. **The other 30 were not tried**, N's among them.

| | Checked | Violations |
|---|---|---|
| 3 servers and 8 one-core workers | 8,258 results, 12 split runs, 22,407 records, 27,626 files and 2,515 pages read back | 0 |
| Then a loss of all servers' power and of two disks, and `--last-survivor` | 1,019 more results. The earlier ones were still in all three ledgers, and on all three disks | 0 |
| A live fabric of 16 hosts, on 4 machines | 80,067 messages, all delivered once; 21,488 probes | 0 |
| Measuring runs on 3 machines, cut short by 10 power losses | 38 results against an undisturbed one, 9 of them from a checkpoint | 0 |

With a quorum, work resumed within 6.9 s, and no wait for a result exceeded 3.3 s. After `--last-survivor` it took 11.0 s.

The live nodes' status was read only once, about 95 s after the last of them was started; on one machine they get 60 s after each fault.
The cluster's clients ran for 500 s, and not 640 s as the time before. In those 500 s it confirmed
a third fewer results, and the cause is not known. Such machines' speeds vary by up to a factor of two, and on one machine the part `cluster` confirmed more than before.

## After F, H, I and L were mended

A checker who has not read the code ran each of these once, on a build from just after e953c73.

`--part survivor --seed 1 --rounds 3`, which had lost 19 results, kept all 14 checks that it tries. That was six rescues, 649 results and 4,252 records read back.
The whole audit, with `--seed 1`, then kept all 64 checks and caught all 87 forgeries. It took 10 minutes on 32 cores.
The load was 13 to 33, far below the 95 to 190 at which L was found.

| Part | Minutes | Faults injected | Checked |
|---|---|---|---|
| `scenarios` | 5.7 | 716 in scenarios | 40,192 messages, 3,461,521 drops, 852,277 pauses; 96 results against a reference |
| `interruptions` | 0.9 | 16 | 37,318 messages; 18 results against a reference |
| `live`, `impatient` | 1.7, 1.4 | 60 | 23,050 messages, 7,344 probes |
| `limits` | 3.7 | 14 | 195,338 messages, 2,636 probes |
| `twin` | 0.4 | 3 | one live fabric against its run |
| `cluster` | 8.1 | 43 | 2,301 results, 16,813 records and 8,929 files read back. Work resumed within 8.9 s |
| `five` | 3.3 | 17 | 550 results, 8,239 records, 780 pages, 747 calls by a stranger. Work resumed within 9.3 s |
| `own_etcd` | 1.8 | 8 | 571 results, 4,375 records, 468 pages, 334 calls by a stranger |
| `survivor` | 1.0 | 6 | 152 results, 1,429 records, 141 pages, 172 calls by a stranger |
| `queue` | 1.7 | 8 | 545 results, 5,284 records, 15 choices between owners |
| `crashes` | 2.3 | 14 | 900 results, 8,226 records, 3 runs from a checkpoint |
| `studies` | 0.9 | 55 | 11 studies against a reference, 624 results after a fault, a report of 2,397,513 messages |

### On 20 machines

They were virtual, and their traffic went through tunnels. For 7 minutes the same faults met a cluster, a live fabric and measuring runs: four partitions
(one of them one-way), a pause, and power losses of one site, two sites and everything. A server, a worker and a machine with three switches were then destroyed.
The server and that machine were replaced.

| | Checked | Violations |
|---|---|---|
| 3 servers and 8 one-core workers | 17,137 results, 29 split runs, 39,849 records, 56,582 files and 4,335 pages read back | 0 of 13 checks |
| Then a loss of all servers' power and of two disks, and `--last-survivor` | 1,670 more results. The earlier ones were still in all three ledgers, and on all three disks | 0 of 12 |
| A live fabric of 16 hosts, on 4 machines | 79,921 messages, all delivered once; 21,262 probes | **2 of 16 (M)** |
| Measuring runs on 3 machines, cut short by 10 power losses | 46 results against an undisturbed one, 9 of them from a checkpoint | 0 of 4 |

With a quorum, work resumed within 6.3 s, and no wait for a result exceeded 4.1 s. After `--last-survivor` it took 10.7 s.

### The two checks that were changed after they failed

| | Judgement |
|---|---|
| J | The document was changed to fit the system, though it had promised no time before. The fault is as strict as the new words, and the servers that were not away still get only 120 s. But it would have passed if the absent server had never had the file; that now fails. By hand, a copy that nobody had aged went 601 s after it was written |
| K | Fair: no document forbids asking another server, and the pages must still be right. But the check ignored a 404, so a stale server could have denied a confirmed result unseen. That now fails, in every fault. The list of runs is still not judged while that server's API is silent |

No other edit to the audit since 18da9a2 loosened a check, a limit or a load. One new fault, `a_run_always_crashes`, had its aim changed twice; its check was not.

Another checker then read those two corrections (080f810 and 51ee99a), and found that each fails all that it failed before, and more.
That checker changed the aim of `a_run_always_crashes` a third time, in e5e91f5. It took the highest pid for the youngest process, and now goes by start time.
A third checker read that change, and the one to the script of [M](#what-failed). Neither loosens a check, a limit or a load.

## The first run of thirteen parts

It was of `--seed 1`, on 32 cores at a load of 95 to 190. Its binary was from before any of the failures below was mended.
Two checks have been added since. 54 of the 62 were kept, and all 84 forgeries were caught. **It failed**, on [H, I, J and L](#what-failed). L lost confirmed results.

| Part | Minutes | Faults injected | Checked | Violations |
|---|---|---|---|---|
| `scenarios` | 4.8 | 716 in scenarios | 40,192 messages, 3,461,521 drops, 852,277 pauses; 96 results against a reference | 0 |
| `interruptions` | 1.0 | 16 | 37,318 messages; 17 results against a reference | 0 |
| `live`, `impatient` | 1.8, 1.4 | 60 | 20,702 messages, 7,353 probes | 0 |
| `limits` | 3.4 | 14 | 153,960 messages, 2,361 probes | 0 |
| `twin` | 0.4 | 3 | 709 messages | **1 (I)** |
| `cluster` | 10.9 | 43 | 902 results, 14,593 records and 4,453 files read back. Work resumed within 8.1 s | 0 |
| `five` | 4.4 | 17 | 261 results, 6,064 records, 735 pages, 658 calls by a stranger | 0 |
| `own_etcd` | 3.0 | 8 | 261 results, 4,052 records, 586 pages, 394 calls by a stranger | 0 |
| `survivor` | 8.6 | 6 | 73 results, 23,479 records, 2,591 pages, 1,414 calls by a stranger | **5 checks (L)** |
| `queue` | 7.6 | 8 | 693 results, 14,522 records, 15 choices between owners | **1 (J)** |
| `crashes` | 4.2 | 14 | 337 results, 8,701 records, 3 runs from a checkpoint | 0 |
| `studies` | 2.4 | 55 | 11 studies against a reference, 493 results after a fault, a report of 2,397,513 messages | **9 (H)** |

It took 19 minutes, of which about 5 were spent only on waiting for L's hung commands, and 1.4 on judging.

## The first trials of eight new parts

`five`, `own_etcd`, `survivor`, `queue`, `crashes`, `studies`, `limits` and `twin` were tried as they were written, on 32 cores at a load of 40 to 190.

| Parts | Seed | Violations |
|---|---|---|
| `five`, `own_etcd`, `survivor`, and `queue` with the first faults of `crashes` | 1 | **2 (K)** |
| `studies`, `limits` | 1 | **1 (H)** |
| `studies`, with `--fault kill_as_a_run_ends --rounds 3` | 2 | **22 (H)** |
| `studies` | 3 | **9 (H)** |
| `twin`, four times, once with no real fault | 1 to 3 | **4 (I)** |
| Seven later faults of `queue`, `crashes` and `limits` | 2, 3 | **1 (J)** |
| `survivor`, with `--rounds 3` | 1 | **5 checks (L)** |
| `twin`, `studies`, `queue` and `crashes`, of a later build, after H and I were mended | 1 | 0 |

## The hang-up

[G](#what-failed) was brought about on purpose. `--part interruptions --fault pause --seed 1` was started as a shell's job, once for each row.

| While the run was paused | The run |
|---|---|
| The shell stayed | finished |
| The shell was killed | died of SIGHUP |
| The shell was killed, and the audit had been started with `nohup` | finished |
| The shell was killed, and each part had a session of its own | finished |

Of two `sleep`s in such a job, that kernel hung up on the stopped one and left the other. That is why the audit itself went on.

## The run at c1a1d91

It was of `--seed 1` at commit c1a1d91, once, by a checker who has not read the code. Its parts ran side by side on a busy
32-core machine, and each was judged alone. 39 of 41 checks were kept, and all 54 forgeries were caught.
**It failed** two checks, once each: `cluster.work_resumes` and `runs.faults_cost_only_time`.
See [F and G](#what-failed). Neither part was run again. No check found a lost result or a wrong answer.

| Part | Faults injected | Checked | Violations |
|---|---|---|---|
| `scenarios` | those of 96 drawn scenarios | 40,192 messages, 3,461,521 drops, 852,277 pauses; 96 results against a reference | 0 |
| `interruptions` | 16 | 37,318 messages; 16 results against a reference | **1 (G)** |
| `live`, `impatient` | 60 | 26,131 messages, 7,523 probes | 0 |
| `cluster` | 43 | 1,413 results, 18,636 records and 6,444 files read back | **1 (F)** |
| `cluster`, with `--fault lose_all_power --rounds 4` | 4 | 99 results, 2,124 records and 557 files read back | 0 |

`cluster.waiting_servers_say_why`, which failed in the run before, was kept in all six outages that try it.

## The run before

It was of `--seed 1` at commit eebf2fc, by a checker who has not read the code, with its parts side by side on a busy
32-core machine. 40 of 41 checks were kept, and all 54 forgeries were caught. **It failed** `cluster.waiting_servers_say_why` once:
see [E](#what-failed). Nothing was lost, and no answer was wrong.

| Part | Faults injected | Checked | Violations |
|---|---|---|---|
| `scenarios`, `interruptions` | 713 in drawn scenarios, 16 real | 77,510 messages, 3,495,828 drops, 896,999 pauses; 113 results against a reference | 0 |
| `live`, `impatient` | 60 | 24,170 messages, 7,255 probes | 0 |
| `cluster` | 29 | 1,248 results, 15,535 records and 5,600 files read back. Work resumed within 7.7 s | **1 (E)** |

## The longest log

Four faults were added after that run, for [the way that servers now start](037-the-longest-log.md), so a seed now draws
the cluster's faults in another order. Each was run alone at eebf2fc.

| `--fault` | Seeds | Times | Results | Violations |
|---|---|---|---|---|
| `barely_old_disk_that_no_witness_can_expose` | 2 to 5 | 28 | 1,972 | 0 |
| `disk_that_lost_only_its_last_moment` | 6, 7 | 24 | 1,359 | 0 |
| `power_loss_with_only_one_whole_log` | 8, 9 | 24 | 1,520 | 0 |
| `power_loss_that_tears_logs` | 10, 11 | 16 | 435 | 0 |

In the first two, the other servers keep running, and no server was ever held back for a longer log. The third is the real test: servers
were held back 20 times, and a build from before the change lost two confirmed results at its first try.

The fourth's first draft was wrong. Tearing a log for the second time, it overwrote the end of the last whole record. With two logs so
damaged, both seeds' clusters stayed down, as [they may](../docs/cluster.md#limits), and those servers restarted etcd again and again with `crc mismatch`.
The table has the same seeds with that mended.

## Power losses on 8 machines

At eebf2fc, 3 servers and 4 four-core workers ran `cluster-clients` for 375 s. The machines were virtual. All three servers lost power 9 times,
twice within seconds of starting, and two of the three 5 times. For the second half, their disks were held to 1,000 operations a second.

The 8 checks that clients alone can try were kept, over 13,863 results, with 22,255 records and 44,670 files read back. Whenever the servers were
started and left alone, 100 more results were confirmed within 6.2 s. In the end every result was on all three disks, byte for byte.
No log showed a sign of a tear, which is why `power_loss_that_tears_logs` makes its own.

## By hand

Also at eebf2fc:

- A run of 2,341,478 messages gave the same report, verdict, `check` and `explain` with `$TMPDIR` good, full and missing. No file was left there.
  Its slowdown p50 and p99 were exactly those worked out from `messages.parquet`.
- A sweep of six runs on 512 hosts, with faults, had the same digests and tables on 1, 6 and 13 threads, and when it was killed three times.
  In another, a run that began on one core and ended on six had the digest that it has on one.

## Earlier runs

At commit dd77795, `--seed 1` kept all 41 checks and caught all 54 forgeries. The runs below came before it.

A second checker repeated the first audit at commit 1207f35, after its six defects had been mended. `--seed 1` took
7 minutes with its parts side by side, on a busy 32-core machine. All 41 checks were tried, and all 54 forgeries were caught.
**It failed**, on A and B below. `scenarios` had 48 fabrics then.

| Part | Faults injected | Checked | Violations |
|---|---|---|---|
| `scenarios`, `interruptions` | 417 in scenarios, 16 real | 58,310 messages, 1,500,834 drops, 808,400 pauses; 65 results against a reference | 1 (A) |
| `live`, `impatient` | 60 | 24,657 messages, 7,568 probes | 0 |
| `cluster` | 29 | 1,435 results, 15,489 records and 6,162 files read back | 1 (B) |

`--seed 2` had one violation, B again. In both, work resumed within 9.4 s.

A third checker ran `--seed 1` once at commit 25117c4, with 96 fabrics, before ebfacf2 changed the live fabric. 40 of 41 checks were kept, and all 54 forgeries were caught.
**It failed** `cluster.finished_means_saved` three times. One was B. Two were D: just after etcd's leader had stalled for 6 s, fetches said `saved: false, copies: 1`
of results that should still have been on two good disks. Nothing was lost: the last census found three copies of each.

## On 25 machines

One ten-minute run each, of one earlier build. The machines were virtual, and their traffic went through tunnels.

| | Faults | Checked | Violations |
|---|---|---|---|
| A live fabric of 16 hosts and 6 switches, on 4 machines | 5 partitions, 3 pauses and 5 power losses, one of them of every machine | 97,955 messages, 29,354 probes | **6 (C)** |
| 3 servers and 16 one-core workers | below | 16,994 results, 36,645 records and 55,815 files read back | 0 |

Two large sweeps ran beside the audit's clients for most of that time. All 5,400 of their runs had the digest that one machine gives.
In the end the three servers held the same 23,192 files, byte for byte. No server answered a read while it had no quorum.

| Fault, held for 25 s or more | Longest wait for a result | It ended, after the fault began |
|---|---|---|
| etcd's leader is parted from the other servers | 4.5 s | 9.1 s |
| The same, one way | 2.0 s | 2.2 s |
| The leader and 4 workers are cut off from everything | 3.2 s | 13.1 s |
| A follower is paused | 3.3 s | 8.0 s |
| The leader and a worker are paused | 4.2 s | 9.1 s |
| A follower and a worker lose power | 0.9 s | 3.5 s |
| The leader loses power in silence | 3.5 s | 11.4 s |
| The leader is destroyed, and replaced after a minute | 3.5 s | 8.2 s |
| The leader then loses power, so that the new server is needed | 1.8 s | 1.8 s |
| All three servers are parted | the whole fault | 2.6 s after the heal |
| Everything loses power, and two servers return first | until the third was started | 3.5 s after that |

The waits are as the audit's readers saw them, so they include their own polling. The goal is 15 s.

## What failed

| | What happened | Judgement |
|---|---|---|
| A | `runs.interrupted_is_incomplete`: a run ended with 0 just before it was killed, and the audit then put an older folder in its place | The audit was wrong. It now judges the exit code against the folder that the command left, and passes |
| B | `cluster.finished_means_saved`: a result had two copies, the audit took one of those disks away, and a fetch just after the quorum's return said `saved: false, copies: 1` | That was true, and [is allowed](../docs/cluster.md#limits). The next census found three copies. The check is unchanged. Since dd77795 a fetch tries for 10 s to make a second copy; it can still fail if that takes longer |
| C | `live.every_message_ends`: a 2 MB message on a lossy priority, and five behind it, were `failed` after 220 to 233 s. No fault lasted 30 s, and `nic.give_up_after` was 120 s | Only whole messages counted as progress. Mended in ebfacf2. A repeat on 4 machines, with 14 similar faults, delivered all 78,501 messages, the slowest in 169 s. That message met other faults this time, so the proof is the regression test |
| D | `cluster.finished_means_saved`: after a 6 s stall of etcd's leader, two fetches counted one copy where there should have been two | Probably the other servers' leases had lapsed. The same change as for B covers that, but the stall has not recurred, and its cause is not known |
| E | `cluster.waiting_servers_say_why`: while two servers waited for the third, `save` rightly exited with 3 and saved nothing, but said only `Broken pipe`, and not whom they waited for | `runs list` said it properly at the same moment. In the other such outage, `save` heard the reason from only one of the two. Mended in c1a1d91: a waiting server lets an upload end before it refuses. It did not recur in six such outages |
| F | `cluster.work_resumes`: after one worker was killed and another lost power, the longest wait for a result ended 15.6 s into the fault. The limit is 15 s | Mended. Split runs held every surviving worker, 6 s at a time. A share now leaves its core to other runs. The same fault has since taken 2.6 s |
| G | `runs.faults_cost_only_time`: a run that the audit had paused died of SIGHUP, and was left `incomplete` | Very probably the checker's doing: the shell that had started the audit in the background ended at about that moment. A paused `sleep`, started in the same way, died in the same way. The same run, paused once by hand under a shell that stayed, finished. The violation stands, as the part was not repeated. Since then it has been [shown by experiment](#the-hang-up), and each part has a session of its own. The check is unchanged |
| H | `studies.no_run_is_done_twice`: a sweep, `tune` or `buffer` that died just after a run's summary said `finished` did that run again | Mended in 5aaf7e3. It did not recur in two runs of later builds. It cost only time. A power loss met it by chance, and `kill_as_a_run_ends` then did so on purpose |
| I | `live.same_as_a_run`: about 0.25 ms after the watchdog had reported a deadlock, a live fabric's times parted from those of the measuring run. 248 of 709 deliveries differed | Mended: a shorter back-off that was meant for live clients also applied to the scenario's load. It did not recur in two runs of later builds. It was the same every time, also with no real fault. Three scenarios without a deadlock agreed in every delivery and pause |
| J | `cluster.deleting_frees_every_disk`: a server that was away during a deletion still had a result's file 120 s after it had caught up | The ledger was right. Such a server keeps a file until it is 10 minutes old, which the documents did not say. They now do, and the system is unchanged. The fault now ages that copy by 10 minutes, and the 120 s stay. The file then went at once |
| K | `cluster.pages_tell_the_truth`: a server that was cut off from a team's etcd, but not from the other servers, showed two runs' pages | The check's first draft was wrong. Both pages were right, and were of results that were first seen after the cut, so the server had asked another. It now allows that in this one fault. The API must still be silent |
| L | After `--last-survivor`, the servers' ledgers disagreed. 14 confirmed results were run again and replaced, 13 of them confirmed after the rescue. Three commands that followed sweeps never ended. It broke `cluster.nothing_confirmed_is_lost` 1,668 times, and `copies_are_on_disk`, `files_are_whole`, `pages_tell_the_truth` and `commands_wait_or_say_why` | Mended in e953c73. etcd's forced restart dropped log entries that the survivor's database had applied. The survivor now commits its whole log first. No digest was wrong. The survivor had confirmed a result 0.1 s before the others were lost, and the servers that rejoined did not have it. They agreed again once the survivor had rejoined too. It recurred with `--rounds 3`, which lost 19. It did not recur in nine rescues, one of them on real machines |
| M | On 20 machines, `live.nodes_rejoin` and `live.never_ahead_of_the_clock` broke once each | The checker's own script was wrong. It read `status` while other machines ran `down`; the fabric's record has every link up for the 12 minutes before that. And it counted wall time from the clients' start, about 50 s after the fabric's. The fabric was 23 s ahead by that count. The violations stand, as that build was not run again. Another checker read the corrected script, and made a node with no status a violation too. Wall time now counts from just before the fabric's start, as on one machine. Both checks were kept [at f89c7e2](#the-same-build-on-20-machines) |
| N | `cluster.a_crashing_run_fails_alone`: a run that kills its worker had 10 attempts, and so cost 10 workers. [The limit](../docs/cluster.md#runs-and-sweeps) is 6. Three attempts began 0.9 to 7.9 s after the sixth loss had been recorded | Mended in 79cfe46. Idle workers still repeated a run that had lost six workers, and now no attempt may begin at it. In five tries of that build, none began after the sixth loss. Those under way go on, so the run had 6, 8, 7, 7 and 7 attempts. Each time it failed with a reason, and finished when it was asked for again |
| O | At 79cfe46, the audit crashed in `studies`. `fill_the_disk` met a study that had already ended, so it filled nothing, and then could not free the disk | The audit was wrong. That study's exit code was not recorded. The fault now fills the disk at least once, and no check changed. Someone else has read that correction, and found it as strict. The corrected part was run once, and found P |
| P | `studies.same_answer`: `run --seeds 12 --resume` ended with 0 after a full disk, a power loss, two kills and Ctrl-C. Its `verdict.json` was not that of an undisturbed run | The file has one more note, that one run in the folder was left out. Nothing else differs: a spare copy of a run's folder, made by hand, gave the same hash. A command that is killed as it begins a run leaves a `.staging-` folder, and the search that ends `run` did not skip those as other searches do. The audit's folder was not kept, but such a one made by hand gave the note. Mended in 1964719 |
| Q | A power loss undid `buffer.json` after `buffer` had exited with 0 | Its folder was not synced after the rename. That was mended in 193a9716, and all commands now share [one durable write](bugs/fetched-results-are-not-flushed.md), whose syncing is tested |

No live client saw a message twice, out of order or damaged, or missed one that was told `delivered`. Only L and Q lost confirmed results,
and none had a wrong digest.

## What the first audit found

| | Defect | `--fault` |
|---|---|---|
| 1 | A NIC that drops the damaged end of its journal keeps that commit's rows in its diary. The record then shows a message twice | `corrupt_end_of_journal` |
| 2 | One flipped bit in a leaf's `marks` shuts out a NIC whose disk is good | `corrupt_other_files` |
| 3 | One flipped bit in a `diary` silently loses rows, and the record then shows delivered messages as never received | `corrupt_other_files` |
| 4 | A worker with a full disk uses up a run's three attempts, so the run is `failed` | `fill_a_workers_disk` |
| 5 | After a partition, a server lacked five results for over a minute while `status` said that it lacked none | seen once |
| 6 | After an old disk that no server can expose, confirmed results are denied. The server with the good ledger then never rejoins, and new sweeps hang | `old_disk_that_no_witness_can_expose` |

All six [have been mended](029-what-the-audit-found.md). The faults that showed them now pass.
