# What became of each of the reviewers' leads

Beside the bugs that they reproduced, the outside reviewers left observations and suspicions without a script. This file lists them all, in their order.
Each link from "Fixed" leads to the cause and the test.

## Seen, but not traced

| Lead | Outcome |
|---|---|
| A test of the cluster "gave up waiting for another etcd" | [Fixed](bugs/killed-etcd-makes-its-server-distrust-its-disk.md). It was a bug of the server |
| A test of the live fabric found a fault that never was | [Fixed](bugs/down-records-a-fault-now-and-then.md). It was a race in `live down` |
| `run` was busy five minutes after SIGTERM | [Fixed](bugs/sigterm-waits-for-a-long-report.md), and [tried again](121-signals-kills-and-full-disks.md#the-leads) |
| Plain `advise` on Kestrel had no answer after 90 minutes | [It was slow, and not stuck](118-leads-about-verdicts-and-searches.md#whether-advise-ends-on-kestrel). The wait after SIGTERM [has a limit](bugs/signal-has-no-time-limit.md) |
| The campaign's seed 3169 fails messages | [Fixed](bugs/deep-queues-fail-messages-without-a-fault.md) |
| So do seeds 6000150, 11003266, 11003620 and 11003665 | [Other fixes cured them](115-the-leads-of-the-model.md#messages-that-failed-between-healthy-hosts) |
| A leaf's crash of 973.5 ms and a storm of 988 ms failed messages | No longer shows. The lead gave no scenario, and [20 runs](115-the-leads-of-the-model.md#messages-that-failed-between-healthy-hosts) delivered everything. So did 55 more incasts of 255 senders, drawn from eight schemes, three sizes of spine layer, five starting times and outages of 973.5 to 993 ms |
| Eight seeds name a wrong cause | [Fixed](bugs/wrong-causes-on-drawn-scenarios.md) for six. Seed 30749 is no longer judged. In seed 1230 [two causes take about equal shares](bugs/scheme-is-blamed-for-a-collision-that-it-hides.md) |
| Pipelined messages stall on 4 or 8 planes | [Fixed](bugs/crossing-message-fails-with-two-queue-pairs.md), and [tried again](121-signals-kills-and-full-disks.md#the-leads) |
| `records.queue_interval` changes the `incast` table | [Fixed](bugs/queue-interval-changes-the-incast-table.md) |
| The resolved scenario of slow links with `[storage]` is refused | [Fixed](bugs/resolved-scenario-has-another-storage-network.md) |
| A GOAL schedule with 300,000 receives does not load | [Fixed](bugs/many-outstanding-receives-hang-a-schedule.md) |
| Two documented ranges have an end that is refused | [Fixed](bugs/documented-ranges-have-ends-that-are-refused.md) |

## The cluster

| Lead | Outcome |
|---|---|
| The build's id leaves code out | [Fixed](bugs/runs-of-another-build-share-a-verdict.md) |
| Losses are forgiven before the checkpoint is stored | [Fixed](bugs/unstored-checkpoint-forgives-crashes.md) |
| A paused server cancels or forgets a sweep that was submitted again | [Fixed](bugs/late-requests-undo-later-ones.md) |
| A server never compares its own mark with its log | [Fixed](bugs/last-survivor-cuts-a-damaged-log-and-servers-disagree.md) |
| A peer's 401 fails a run | [Fixed](bugs/peers-token-is-blamed-on-the-run.md) |

## The live fabric

| Lead | Outcome |
|---|---|
| A NIC leaves its epoch, and a snapshot of 4 GiB panics | [Fixed](bugs/journal-of-4-gib-panics.md) |
| A client ignores the host in `welcome` | [Fixed](bugs/old-folder-drains-a-new-fabrics-inbox.md) |
| Two `live up` at once save two plans | [Fixed](bugs/two-ups-at-once.md) |
| Nodes at time 0 wait for a neighbour for ever | [Fixed](bugs/node-at-time-zero-waits-for-ever.md) |

## Verdicts and searches

| Lead | Outcome |
|---|---|
| A broken invariant counts as an interruption | [Fixed](118-leads-about-verdicts-and-searches.md) |
| The confidence is below 95% | [Fixed](bugs/confidence-is-below-95-percent.md) |
| Two seeds make a gap sure | [Fixed](bugs/confidence-is-below-95-percent.md) |
| A busy QP had "next to no chance to act" | [Fixed](bugs/busy-qp-had-no-chance-to-act.md) |
| The proof of impossibility tries each placement alone | [Fixed](bugs/advise-says-impossible-though-a-placement-meets-it.md), and [for purchases too](bugs/purchase-is-ruled-out-one-change-at-a-time.md) |
| Searches deadlock on rayon's threads | [Fixed](bugs/library-sweep-hangs-on-rayon-threads.md) |
| A finished run is deleted, or `run --resume` fails for ever | [Fixed](bugs/sweep-deletes-a-run-that-it-cannot-measure.md) |
| `sweep --cancel` waits for a search | [Fixed](bugs/cancel-waits-for-a-search.md) |
| A forged Parquet file claims gigabytes or wraps sums | [Fixed](bugs/forged-table-claims-gigabytes.md) for the memory. Sums can still wrap, which gives a forger nothing |

## The model

| Lead | Outcome |
|---|---|
| A coarse clock overflows automatic headroom | [Fixed](bugs/coarse-clock-overflows-automatic-headroom.md) |
| A QP keeps the slower rate after a failover | [Fixed](bugs/failover-keeps-the-slower-line-rate.md) |
| `reps` and `mixed` get no marks, and nothing says so | [Not a bug](115-the-leads-of-the-model.md#suspected-from-reading). The verdict said so, and the documents now do too |
| `oversubscription` is rounded without a word | [Fixed](bugs/oversubscription-is-rounded-without-a-word.md) |

## Configuration

| Lead | Outcome |
|---|---|
| Several switches called `sonic` become one | [Fixed](bugs/import-prefers-a-backup-to-the-real-config.md) |
| A patch for a switch of several chips is ignored | [Fixed](bugs/import-ignores-a-patch-for-one-of-several-chips.md) |
| `rate=400` is read as 400 Mb/s | [Fixed](bugs/import-reads-a-bare-rate-as-megabits.md) |
| An export never turns two features of the firmware off | [Fixed](bugs/export-leaves-firmware-features-on.md) |
| An export leaves stale files | [Fixed](bugs/export-leaves-stale-files-of-loads.md) |
| A user's file is taken for a profile | [Fixed](bugs/users-file-is-taken-for-a-profile.md) |

## What the reviewers themselves found to be no bug

| Lead | Outcome |
|---|---|
| A bound within the watchdog's margin is refused | [The margin is for cutting off a peer that hangs](052-refusing-a-bound.md) |
| `min` and `max` of `switch.ecn` are no longer scaled | That was [a deliberate correction](059-settings-mean-what-they-say.md), and [is documented](../docs/scenarios.md#ecn-thresholds) |
| `timely` takes 9 s in a large lossy incast | That is [congestion collapse](bugs/go-back-n-fails-messages-at-a-slow-lossy-receiver.md) under go-back-N, and everything is delivered |
| A live fabric reuses positions if every disk is rolled back | No node can know. [The README](../README.md#known-issues) says so |
| A lone `nscc` flow gets 64% of a link of 10 Gb/s | They saw the same in uet-htsim, which [the scheme follows](../docs/schemes/nscc.md). We did not repeat that comparison |
| `pfc-ecmp`, PowerTCP and SimAI's largest rings differ from their references | The pages on [uet-htsim](../validation/uet-htsim.md), [PowerTCP](../docs/schemes/powertcp.md) and [SimAI](../validation/simai.md#where-we-differ) state the differences |

## Another search of the engine

We also tried the following on the real program. It found bugs in [stopping](bugs/large-run-stops-only-after-its-epoch.md), [resuming](bugs/signal-waits-for-a-checkpoints-log.md),
[`check`](bugs/check-blames-a-run-that-is-being-written.md), [`check` without file descriptors](bugs/check-blames-a-run-for-lack-of-file-descriptors.md) and [`serve`](bugs/serve-calls-a-partly-fetched-comparison-ended.md), and nothing else.

- Thirty runs in two to five processes shared one core. A process was killed, paused, or stopped before a SIGTERM, or the launcher was killed. A few runs had ended by then.
  None left a process behind or took over 5.1 s to end, and each had the right digest, if need be after `--resume`.
- `run`, `sweep` and `tune` had two cores and 12 to 100 open files. With 40 they all succeed. With fewer they succeed or name the error.

## Tests that depended on time

To play a busy machine, we made the tests wait at random, for up to 6 s, before some of their commands and signals, and ran about 350 of them on two or three crowded cores.
Four tests in `cluster/ledgers.rs` were at fault, and the servers were right.

- `a_deletion_spares_a_result_that_other_servers_saved_after_it_whatever_their_clocks_say` copied a running server's folder, killed all servers a moment later, and then trusted that copy.
  If the others had heard a later high-water mark in between, they refused it as old. That happened in 6 of 8 tries. The folder is now copied once all are dead.
  `a_deleted_run_is_not_served_again_after_a_break_whichever_ledger_the_cluster_goes_on_from` had the same steps, and has the same change.
- `servers_that_a_last_survivor_could_not_ask_join_its_ledger_and_bring_their_results` woke a server and then its etcd, which that server had already ended. It now wakes the etcd first.
- `an_unheard_stores_deletion_spares_a_result_that_has_since_been_saved_or_asked_for_again` pauses one of two running servers to copy its folder. After a long pause the third counts as unheard,
  so the deletion that follows is one for an unheard store, and the later results are kept as disputed. That happened in 7 of 12 tries, and in just those the stores had such a deletion.
  The test now looks at the stores right after the deletion, and sets its cluster up again if it is of that kind.

No assertion changed. All four then passed 8 of 8 tries with those waits.

A reviewer read these four changes and found each as strict as before. A copy of a killed server's folder is as old a disk as one of a paused server's. A server that always marked its deletions as unheard
would still fail the fourth test, by never giving it an ordinary one.

The reviewer then delayed the copy by 8 s, and found a fifth test with the cause of the fourth: `a_result_that_was_saved_again_outlives_the_deletion_of_an_earlier_one_that_took_its_place`.
All three stores held the result as disputed, while the test waited for it to be listed. It now has the same look at the stores. With the first copy delayed, both tests set up their cluster again and passed.

Six older tests signal a process of a run that lasts only about half a second, and took it for granted that the run was still under way. Each failed when the reviewer stopped the test's own process until the run had ended.

| File | Tests |
|---|---|
| `processes.rs` | `a_worker_that_stays_stopped_is_given_up_on_and_costs_only_time`, `a_worker_killed_under_load_costs_only_time`, `a_worker_killed_as_it_starts_costs_only_time`, `processes_that_are_stopped_and_continued_change_nothing` |
| `resume.rs` | `ctrl_c_takes_a_checkpoint_and_the_folder_is_enough_to_go_on`, `a_run_that_is_told_to_take_no_checkpoints_leaves_none_and_starts_again` |

The program was right, since no fault had been made. These tests now start the run again if the process that they were to signal has already ended, and the run that they missed must have succeeded.
That is decided before the fault's outcome is known, so an ignored signal or a wrong result still fails. Their loads, faults and assertions are the same. All six pass when they are stopped in that way.
A run that is within moments of its end when the signal comes can still outrun it.

A second reviewer read the changes to these six and to the fifth test of the ledgers, and found all seven as strict as before.

- No test can pass without its fault. Each begins again until it has made one, and fails when `wait_for` gives up. An outcome that follows the fault is never tried again.
- In `processes.rs`, a run that was missed must have the right result and one attempt, so a worker that dies unasked is not mistaken for the run's end. The reviewer killed a worker from outside during
  `processes_that_are_stopped_and_continued_change_nothing`, and it failed at once.
- In `resume.rs`, a run that was missed need only exit with 0. It got no signal, so it says nothing of Ctrl-C.
- The test of the ledgers decides from the deletion's own record, before any server is rolled back. A server that marked every deletion as one for unheard stores would fail it.

## What a reviewer tried afterwards

Nothing was found by any of these.

- `advise`, `tune` and `buffer` were each started 20 times on a small fabric, and sent SIGINT, SIGTERM, SIGHUP or SIGKILL at a random moment. Each ended within 0.3 s, and in the end printed the same answer as an undisturbed search.
- A node under `--processes per-node` was made to spin, by writing an endless loop into its memory. The run replaced it and went on from a checkpoint. With SIGTERM, it ended in 5 to 6 s and could be resumed. All three runs had the right digest.
- `examples/client.py` sent and received for a minute, through 102 restarts of the two NICs and their switch. The 142 messages that arrived came once and in order.
