# The round, checked from outside at commit d2cb7c9f

Someone who wrote none of that commit checked its release program. The load average was 100 to 260 on 32 cores, so no time here is a benchmark.
No result or message was lost, doubled or changed. Two wrong answers showed, and both are fixed. [A patch](patches/1550-outside-check.patch) has the scripts.

| Wrong answer | Found by |
|---|---|
| [Stored estimates of the earlier model got sure marks](bugs/stored-estimates-of-the-earlier-model-get-sure-marks.md) | Reading the new verdict on a folder of 8e71031c |
| [An earlier look of automatic seeds kept its answer](bugs/an-earlier-look-of-automatic-seeds-keeps-its-answer.md) | The script of a fixed bug |

## Faults under load

| Check | Seed | Faults | Result |
|---|---|---|---|
| The promises' check: `live`, `impatient` | 155001 | 66, 47 | 29 promises kept, none broken |
| `cluster`, `team` | 155002 | 27, 23 | 44 kept, none broken |
| `moves`, `processes`, `scenarios` | 155003 | 36, 38, the scenarios' own | 39 kept, none broken |
| `engines`, `studies` | 155004 | 53, 85 | 37 kept, none broken |
| The audit: `live`, `moves`, `twin`, `interruptions`, `survivor` | 155005 | 94 | 40 checks kept, none broken |
| Its other eleven parts | 155006 | 238, and the scenarios' own | 65 kept, none broken. The two runs together tried all 70 checks |
| The hostile campaign, 15 seeds each of styles 0, 1, 3, 12, 14, 16, 19 and 23 | From 155000 | 2,204, in 113 scenarios | No violation. Seed 3155006, which has faults, has messages that beat `ideal_ns`, as the manual allows |
| The estimates' campaign | 1550001 to 1550040 | | 0 of 45 fluid and 0 of 938 sampled sure marks were contradicted |
| The same with `max_exact_work = 0` | 1550101 to 1550160 | | 0 of 87, and 0 of 761 |

Each was run once, and the judges caught every forged history. The part `cases` was not run, since the bugs' scripts below include it.
A small sampled run that is unsure is now done again with packets. So the estimates' campaign tests little of the sampled engine unless `max_exact_work` is 0: 7% of its marks were unsure, against 46%.

The check had the patches of journals [1270](1270-checking-runs-that-move.md) and [1475](1475-outside-check-of-spans-and-the-cluster.md). The second was as strict as what it replaced, but for one thing.
Its stranger gave only a wrong proof, so nobody gave a wrong token with `hello 1` any more. Our stranger also does that, in the clear and under TLS after a right proof, and was always refused.
Its mended prober leaves out only requests that were malformed. The first patch no longer asks a sweep whose runs had all finished to show as cancelled, which follows the manual.

## The bugs' scripts

Of the 21 bugs that were open at 8e71031c, 20 scripts pass. That on servers with an older etcd ran for the first time on a fixed program, with Debian's 3.5.16 beside 3.4.23, and `status` names both versions.
Of the 418 that were fixed earlier, 409 pass. That includes 16 that were run later, once the Python package and the earlier releases were built. Those releases had `opt-level = 1`.
One script showed the second wrong answer above, and passes with its fix. The 48 scripts on estimates gave the same results with `max_exact_work = 0`. These nine have lost their premises:

| Script | Why | Adapted | The test that holds its promise |
|---|---|---|---|
| Two outages of three workers | There are no backup attempts | No | `two_outages_of_three_workers_leave_a_run_queued`, `two_outages_in_the_middle_of_moves_leave_a_run_queued` |
| Lost backups fail a run | The same | No | `lost_heirs_and_busy_workers_do_not_count_against_a_run` |
| SIGTERM takes no checkpoint with processes | The private file `.progress` is JSON | It passes | `a_cancelled_run_waits_for_processes_that_make_progress_and_takes_a_checkpoint` |
| Variables of `squeue` hide the workers | Its mock prints no job's name, so 8e71031c cannot set it up either | It passes | There was none. Every command of the Slurm tests now has `SQUEUE_PARTITION` set. We did not see those fail without the old fix |
| A refused deletion deletes 500 results | It needs a run's key to come late in a list. That failed with 1,200 runs and with 1,300 | Without that condition it passes, but proves less | `a_refused_deletion_deletes_nothing_although_it_would_take_several_requests` |
| A fluid run passes a flap, and so does a sampled one | Flaps at their times no longer cost packets a timeout | Of 41 times, 6 do, and neither engine passes one | `a_flap_can_cost_a_timeout_and_no_more_than_one_for_each_change` |
| A sampled run passes a time that its own drops break | Packets meet that time on its seed | Of seeds 1 to 7, packets fail one, whose estimate is unsure | `too_little_headroom_leaves_overflow_and_times_open` |
| An earlier run's scenario repeats as another run | It exits with 1, and so does its control: ECN marks have other random numbers | It passes under `hpcc` and `pfc-only` | `a_frozen_run_with_a_column_in_capitals_repeats_as_each_release_ran_it` |

The last is a promise that has become weaker, as the changelog says. No setting repeats an earlier run in which a switch drew an ECN mark, so its packet capture, its reruns and its condensed rows need the earlier program.

## What users of 8e71031c have

| Tried with the new program | Result |
|---|---|
| The 67 commands that the old manual runs, its other 58, its 14 whole TOML blocks and its 29 scenario files | All work. The 58 were only held against the flags |
| The 347 flags and values of the old help, and every key, value and default of the old schema | All are there |
| The old package's 52 tests, on the new wheel | 50 pass. Two expect a small sampled run to stay an estimate, and the changelog gives `max_exact_work=0` for that |
| Both old plug-ins, built with the old header | They pass `conformance`, and `dctcp.c` has the digest of `dctcp` |
| The old `send` and `client.py`, on the NIC's own machine | They work |
| 30 folders that the old program wrote: packet, condensed, fluid and sampled runs, designs, failures, a plug-in, sweeps, `tune`, `buffer` and `advise` | 1,218 exported tables have the same rows. `check`, `report` and `explain` exit as they did, and Python and `serve` open all 30. No run's file changed |
| A run that the old program was told to stop | `run --resume DIR` finishes it. The whole first command with `--resume` is refused, and says to give only the folder |
| A cluster's store with 33 results, a deleted one and a sweep under way | All 33 are listed with their figures, the deleted one stays away, and the sweep goes on. The 880 files that were fetched are the same |
| A live fabric with 25 of 60 messages received | The other 35 arrive once, and a key is still known |

Three things need the earlier program, as the documents say. 13 of those 33 results had no tables, and cannot be fetched. The condensed run gives only its stored rows.
And `report` drops the causes that the old reruns had found: one miss went from path collisions and the line rate to the line rate alone. The file of those reruns stays.

Our first script for `serve` hung, because it did not expect a password in the address. Several of our folders had the names of shipped scenarios, which spoilt our repeats of those commands with `--resume`.

## Installing

| Outside the checkout | Verdict on `starter` | The build's CPU-minutes |
|---|---|---|
| `pip wheel .`, and then `pip install` in a new environment | From the command and from Python | 35.9 |
| `cargo install --locked --git file://… fabric-bench` | The same, with the same build and digest | 33.6 |

The goal of 15 CPU-minutes is missed. A busy machine inflates these figures, and [an idle one took 24.5](901-the-release-builds-cpu-time.md) at an earlier commit. The README of d2cb7c9f does not say how to install the command.
