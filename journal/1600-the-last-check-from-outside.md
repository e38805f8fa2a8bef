# The last check from outside, at commit cf163d05

Someone who wrote none of the code checked the release program of the round's last change to it. All the checks began together, so the load average was 300 to 410 on 32 cores for ten minutes.
**Of 265 promises, 203 were kept, 7 broken and 55 unchecked.** No message was lost, doubled or changed, and no result was changed. These four faults showed. The first three are in commit 8e71031c too, and [were fixed after this check](#after-the-fixes), two of them only in part.

| Fault | Found by | Breaks |
|---|---|---|
| [A sampled run surely passes an overflow of trimmed headers](bugs/trimmed-headers-overflow-unseen.md) | The estimates' campaign, case 1600700 | P12.3, P17.3, as do the two other open bugs of estimates |
| [One full server leaves a worker idle](bugs/one-full-server-leaves-a-worker-idle.md) | The script of a fixed bug, whose sweep did not end | P6.12, P6.20 |
| [A fetch fails while a server drops a spare copy](bugs/fetch-fails-while-a-server-drops-a-spare-copy.md) | The part `team`, in 1 of its last 267 fetches | P6.15, P6.5, P2.3 |
| Work resumed 18.7 s after the leader of a team's etcd was cut off, where 15 s are promised | The audit's part `own_etcd` | P6.12 |

The judge counts the failed fetch against P2.3, on lost data, and we leave it so because that cluster's disks are gone. But the evidence is of a false denial. A server gives that message only just after it has checked its own copy,
the result's bundle was on three disks, and our script gets the same message while other servers hold the file.

The 18.7 s came at a load of about 340, and were not traced or tried again. etcd had a new leader after 1 s, and the servers answered reads again after about 5 s. The part's four other recoveries took 1.3 to 4.7 s.

The stalled sweep counted only as "could not be set up". To find its cause we ran that script 62 more times, and 13 stalled. That fits a worker that calls one of five servers at random, so earlier checks passed it by luck.

## Every run

| Check | Seed | Faults | Result |
|---|---|---|---|
| The promises' check: `live`, `impatient` | 160001 | 56, 45 | 29 promises kept |
| `cluster`, `team` with a team's own etcd | 160002 | 24, 21 | 41 kept, **3 broken** |
| `moves`, `processes`, `scenarios` | 160004 | 27, 31, the scenarios' own | 39 kept |
| `engines`, `studies` | 160005 | 52, 65 | 37 kept |
| `cases` | 160007 | Their own | 31 kept. Our first command did not name the folder of the bugs, and ran nothing |
| The audit, all 16 parts | 160006 | 337, and the scenarios' own | 69 checks kept, **1 broken** |
| The hostile campaign, 15 seeds of each of the 24 styles | From 160000 | 5,562, in 324 scenarios | No violation, and 34 were refused. Seeds 6160001 and 19160011 outran its 10 CPU seconds, and finish in 15 and 31. Seed 13160004 is incomplete if `until` is 2 ns after the last time in its tables |
| The estimates' campaign, with `max_exact_work = 0` | 1600001 to 1601500 | | 1,399 scenarios had figures. Packets contradicted 0 of 1,998 sure fluid marks and **2 of 17,362** sampled ones, both in one scenario |
| `scripts/same-results`, against d2cb7c9f | 100 from 400000 | | All 87 that ran were equal. 11 were refused and 2 too long |
| The scripts of the 21 bugs that were open at 8e71031c | | | 20 pass, and 1 has lost its premise |
| Those of the 418 that were fixed earlier | | | 409 pass, 1 shows, and 8 did not run |
| `scripts/known-issues` | | | Both bugs failed as expected |
| The documents of 8e71031c: 67 commands, 14 blocks, 29 scenarios and 347 flags | | | All work |
| Its folders, a cluster's store and a live fabric | | | They open with the limits that [journal 1550](1550-the-round-checked-from-outside.md) lists. The folder of a plug-in was not among them this time |
| Single trials of the command | | | Nothing contradicted the manual. The ten reference digests are right, and `validate hardware` passes 61 of 61 gates |

The judges caught all 66 and 106 forged histories. In the estimates' campaign, 94% of the fluid marks and 52% of the sampled ones were unsure. Five intervals of three other scenarios missed, by at most 16%.

The one script that shows is that on repeating an earlier run, which the changelog explains. Six of the eight that did not run have lost their premises, and journal 1550 names their tests. Its seven adapted scripts pass.
The seventh is the stalled sweep. The eighth needs a Python package of the cluster's own build, and ours was of commit 3355b5ee. It passes with that package's command. So the Python package of cf163d05 was not tried.

## The promises

*Kept* means that one of these runs tried the promise's main claim, and it held. Many promises have clauses that no run tried, such as 1,000 machines or arm64.

| Outcome | Count | Ids, or what tried them |
|---|--:|---|
| Broken | 7 | P2.3, P6.5, P6.12, P6.15, P6.20, P12.3, P17.3 |
| Kept | 102 | The promises' check |
| Kept | 27 | The audit or a campaign, by our reading of what they judge |
| Kept | 28 | A single trial, or the scripts on upgrades |
| Kept | 46 | Only the scripts of fixed bugs, each of which tries one case |
| Unchecked, but tried at least in part on d2cb7c9f | 42 | P4.20, P5.14, P5.26, P5.31, P7.4, P7.5, P7.12, P7.14 to P7.17, P8.16, P9.8, P10.5, P11.1, P11.8, P12.6, P12.8, P13.6, P14.1, P14.3, P14.4, P14.7, P14.8, P14.11, P14.12, P14.14, P15.1, P15.2, P16.3, P16.6, P16.7, P16.9, P17.5, P17.11, P17.12, P17.15, P17.16, P17.18 to P17.21 |
| Unchecked | 13 | P3.14, P5.23, P6.23, P6.41, P8.17, P11.6, P12.4, P12.5, P13.5, P15.3, P15.4, P16.10, P17.4 |

The changelog now accounts for [the four promises that had become weaker](1590-the-manual-and-its-promises-from-outside.md): P4.20, P16.2, P16.6 and P16.8. P16.2 is kept only in that weaker form.

## Tests that changed since d2cb7c9f

| Test | Change | As strict? |
|---|---|---|
| `gaps_of_the_fluid_model_close_unless_a_drift_could_fill_a_queue` | It expects exactly one gap of luck, where it allowed none. Its other assertions stay | Not quite. The new gap is intended, but the test asks neither its reason nor its size, so any one gap of luck passes |
| `a_ring_does_not_starve_an_all_to_all_on_the_qps_that_they_share`, which is new | Its first form failed, and [got other cases and a factor of 3](1595-all-to-alls-behind-rings.md) | No. The model is 1.57 and 1.47 times too slow on the first form's cases, which allowed 1.25, and 2.55 times on the case that allows 3. By that journal's figures, both cases fail without the fix |
| `a_stored_gap_of_one_load_leaves_the_other_loads_alone` | It was removed with its code | Yes. Two new tests require that such a stored estimate has no bounds at all |
| `the_interval_of_the_whole_run_reaches_as_far_as_that_of_a_load_that_had_no_window` | Its estimate has `hosts` | Yes |
| The cluster's test of faults in a run at full coverage | `max_exact_work = 0` | Yes. That keeps its runs as they were. It does not try a run that goes on with packets |
| The tests of Slurm, of a cluster's pages and environment, and of the Kestrel study | They have a hostile variable or more assertions | Stricter |

The other changes to tests only follow a type or a name. We ran the ring's four cases and a fifth under both estimates, and every interval held the figure of packets. The all-to-all's intervals begin at 0, so only their upper ends are tested.

## After the fixes

Someone else who wrote none of the code checked the release program with the three fixes. Only the parts below were repeated, once each.

| Run | Faults | Result |
|---|--:|---|
| The promises' check: `cluster` and `team`, seed 160002 | 72 | 44 kept, none broken |
| `team` and `moves`, seed 161004 | 56 | 41 kept, none broken |
| The script whose sweep had stalled, 20 times | | All pass. 13 of 62 had stalled |
| A worker with the whole file that calls the full server, 5 times | | All end within 0.6 s |
| The script of the failed fetch | | No denial in 90 s |
| The estimates' campaign, on case 1600700 and 200 new ones | | No mark contradicted, of 259 sure fluid and 2,194 sampled ones in the new cases |
| The trimming scenario with 30 servers, six schemes and three buffers | | **7 of 18 surely pass an overflow** |
| A worker whose file names only the full server | | **It holds its runs** |

Both seeds use a team's own etcd, and the first gave other faults than before. The audit's part `own_etcd` was not repeated.
So P2.3, P6.5 and P6.15 are now kept. P6.12, P6.20, P12.3 and P17.3 are still broken, by the four known issues and the 18.7 s. **That makes 206 kept, 4 broken and 55 unchecked.**
