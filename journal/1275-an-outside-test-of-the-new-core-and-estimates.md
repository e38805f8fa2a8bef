# An outside test of the new core, the estimates, figures so far and `compare`

The tester wrote none of this code. Commits 077c05f1 and 3f66836a were release builds, unless a row says otherwise. "Last" is a debug build of f7b55369 with the last two fixes below.
The machine had a load of 40 to 200, so the campaigns are small, and most were stopped before their planned end. The widths of intervals were renewed after all of these runs.

## Estimates against packets

Each scenario had three packet runs 1 ns apart. The fluid engine and the sampled one, at a coverage of 10%, then got limits 20% from that range, on either side. The counts are of both engines.
The outside campaign draws small scenarios with any settings. The three other generators are new, and also limit each load's own figures.

- *Faults* has Clos fabrics and rings, with failed, slow and corrupting links, crashes, lossy queues, hot receivers and NCCL's default timers.
- *Aimed* has few connections. It strikes only the path of the ACKs, a long message with bit errors, a bystander of a loop, a host for a moment, or a hot receiver behind a slow link.
- *Wide* has 160 hosts, so that the halls' narrow widths apply, with ECN thresholds, buffers and rates that no hall has. The first draw had 128 hosts, which is too few for those widths.

| Generator and first seed | Build | Scenarios compared | Sure marks | Contradicted | Intervals that miss |
|---|---|--:|--:|--:|--:|
| Faults, 100 | 077c05f1, debug | 43 of 60 | 898 | 0 | 0 of 3,318 |
| Faults, 1000 | 077c05f1 | 25 | 515 | 0 | 0 of 1,940 |
| Aimed, 100000 | 077c05f1 | 127 | 1,792 | 10, in 2 scenarios | 20 of 7,858 |
| Outside, 771001 | 077c05f1 | 111 of 118 | 1,572 | 0 | 9 of 3,810 |
| Aimed, 100000 | 3f66836a | 124 | 2,593 | 0 | 8 of 7,684 |
| Faults, 2000 | 3f66836a | 43 | 867 | 1 | 1 of 3,406 |
| Wide with 128 hosts, 200000 | 3f66836a | 26 | 461 | 0 | 0 of 1,890 |
| Wide, 201000 | 3f66836a | 47 | 1,373 | 0 | 30 of 3,586 |
| Outside, 772001 | 3f66836a | 281 of 300 | 3,778 | 4, in 2 scenarios | 8 of 9,626 |
| Outside, 773001 | Last | 91 of 100 | 1,199 | 0 | 0 of 3,180 |

The scenarios that were left out had been refused. The first row's were refused by the fluid model, for `freeze`, `pause_storm` or spraying on a ring, so later draws had none of those.
Sixteen scenarios on b31ad3ba only tested the generator. In *Wide*, 11 of 426 finite intervals of iterations, collectives and reads missed, by 9% at most. That agrees with the stated 19 in 20.

| Scenario | What was wrong | Outcome |
|---|---|---|
| Aimed 100009 and 100014 | Under HPCC with a slow link, a collective took 663 to 846 µs, and 510 µs with packets | A gap since ea01e807. They pass on the last build, with limits 2% away |
| Faults 2002 | A share of time paused was 58% to 97%, and 15% with packets | Fixed in 4f2c2a9b, and it passes in the same way |
| Outside 772098 | A fluid peak queue was 1.6 to 15 MB, and 0.84 MB with packets | Fixed in 47ae709f, and it passes |
| Outside 772279 | A slow receiver paused for 153 µs with packets, and the sampled run surely passed with no pause. b31ad3ba passes its share too | A gap since 0109e810. The tester has run no build with that commit |
| Wide 201014 | A share of time paused is 24% to 36%, and 11% to 15% with packets. The generator's limit of 25% did not show that, but 20% does, in b31ad3ba too | [Fixed](bugs/sampled-run-surely-fails-a-share-of-time-paused.md) |

No mark on a deadlock, an overflow, a delivery or a stall after a fault was contradicted. No window reported a broken promise in the new generators' runs on 3f66836a. No large hall was run.

## The packet core

| Check | Build | Result |
|---|---|---|
| `scripts/same-results` against b31ad3ba, from 7710000 | 077c05f1 | 177 of 177 are equal, and 26 of them resumed. 21 were refused, and 2 took too long |
| The same from 7720000 | Last | 88 of 89 are equal, and 15 resumed. 10 were refused, and 1 took too long |
| The outside campaign of promises, 300 seeds in all 24 styles | 3f66836a | **One crash.** 278 scenarios had 5,025 faults, and 22 were refused |
| The same on that seed, and on 26 new ones with jobs | Last | No violation |

The scenario that differs is 19308802, under `credit` with selective repeat. It is equal on 3f66836a, and is of the kind that [a later fix](bugs/a-reply-moves-the-grants-of-another-qp.md) changes.
The campaign also gave four leads. Two were slow runs, and two were `odd.until_after_the_load`, which b31ad3ba has too.

The crash was in the census, on seed 9771002. Under `--until`, a job's schedule divided its bytes by the rate of a rank's own NIC, which is zero for a GPU without one. So `run` and `describe` panicked.
Such a rank now gets the rate of the fastest NIC, and the schedule's sums saturate.

## Figures so far, and `compare`

Every command of `docs/compare.md` worked. So did the Python calls, sides that deadlock, unequal seeds, estimates against packets, and the stored results of four earlier releases. Bad sides got clear errors.
Markup and escape codes in names stayed text on the terminal, in Chromium and in Python's HTML. A killed run, with or without `--processes`, was at once no longer under way, and a suspended one gave the age of its figures.
The pages of a cluster and the bars on a real terminal were not tried.

In 25 runs whose limits were just above their final figures, 121 looks at `.progress` showed no false certain miss. To look for noise that is called a change, `starter` was compared with itself.

| Sides | Seeds on each | Comparisons that reported any change |
|---|--:|--:|
| The same seeds, with switches 1 ns apart | 3, and 5 | 0 of 30, and 0 of 30 |
| Other seeds | 3, and 5 | 0 of 30, and 3 of 30 |
| Drawn from 120 seeds | 3, 5 and 10 | 0, 1 and 5 of 100 |

That agrees with the 5% of the manual. Two faults were found and fixed.

- Against a folder with seeds 1, 5 and 9, a scenario ran on seeds 1 to 3, so the runs could not be paired. It now runs each unbroken range of the other side's seeds.
- The page of before and after had lost the brackets round an estimate's engine and interval, so an older test failed. The page was mended, and the test is unchanged.

## Two tolerances that had been loosened

**The expected payload, from 1% to 5%.** The test was wrong. The expected payload leaves out the padding of a slice's last line, which is over 1% of a small collective. But 5% also hid errors in every other load.
The test now requires the payload to within a byte, and allows a collective or a job at most 128 bytes more for each message of the run. It passes on its 60 seeds and on 150 new ones. Nobody else has checked this replacement yet.

**The final share of a fluid pass, from 0.95 to 0.9.** The product was wrong. Its bound on the effort left counted every call of a collective as still to come, even at the end. That part now shrinks with the work that is left, and the test has 0.95 again.
