# Reviewing one truth

Someone who wrote none of [the redesign](160-one-truth.md) compared its tests with those of 578639dc, and read its quorums for a loss.
A script compared every function in `crates/cli/tests/cli/cluster/`: there were 209 tests and then 186, of which 55 were gone and 32 new. Each that was gone or changed was read in both forms.

## Two ways to lose a confirmed result

Neither was in [the list](164-the-tests-that-one-truth-replaced.md), since no test of 578639dc had played them. Its documents promised both.

1. A sweep is queued, and the disks are copied. Its run ends and is deleted. The servers go back to the copies, do the run again and confirm it. A later disk then turns up.
   Its deletion took the new result, because that was made for a submission which the deletion had seen.
2. Every disk is restored, and a sweep reuses a result. A later disk turns up with that result's deletion, and took it. Results were renewed only after an operator's flag, and this needs none.

`a_later_disk_deletes_nothing_that_was_done_or_asked_for_again_after_every_server_was_restored` plays both. Before the fix it found one run gone and the other queued.

## A deletion that was undone

After `--last-survivor` on an old disk, a run was done again and deleted, and its first result returned with the absent store. 578639dc could prove that deletion later, and denied the run. So this was not a limit of every design.

## The rule: a result names its boots

Each start of a server already had a random name, its boot. A result now lists the boots that its server had read from, and a deletion has seen the boots that its server knew of.

Suppose that a deletion has seen all of a result's boots, and that the result was begun after the deletion was confirmed. The result's read heard a majority, and the deletion was in a majority, so one server is in both.
That server's boot began before the deletion and was still running after it, so it held the deletion, and the result has seen it. A result that has not seen the deletion is therefore not the later one.

The proof fails if machines are rolled back with their memory, since they keep their boots. So the rule is used only where it is needed:

- for a result whose submission the deletion has answered, which mends the first loss;
- for a result whose boots were on the disk from which an operator had the servers go on, which keeps the deletion above.

A result is renewed when it is reused and none of its boots is still running, which mends the second loss. That costs one record for each reused result after every server has restarted, as it did in 578639dc.
A renewal counts as asked for by the record that it renews, and has the earliest time that it can. Otherwise it could outlive a deletion at the same moment, which removes its files.

| Option | Why it lost |
|---|---|
| A deletion takes results that knew of fewer overrides | It loses a result after every disk is restored, as [journal 162](162-what-no-cluster-can-know.md) found |
| A record at each start of all servers, to mend that | A server could not answer until it had written, and the record must precede every result |
| Only the boot of the result's own server | That server may be paused while both others are overridden and then restored |
| A server that has run ever since the deletion takes the result, as in 578639dc | The catalog would stop being a function of the records, and a read could show the result first |

**What is still more lenient than 578639dc.** A result returns if one of its servers had restarted after the old disk was last written. 578639dc took it, provided that a server had followed the ledger ever since the deletion, and that no store was unheard when the result was made.
From the disks alone that case is the same as the second loss above with a new result, in which the result must stay. And after a rollback with memory, 578639dc renewed results if it noticed the break, which this design never does.

## The other cases that the list admits

| Case | Judgement |
|---|---|
| `a_deleted_run_is_not_served_again_after_a_break_…` | A limit. It leaves the disks that `a_deletion_spares_a_result_that_other_servers_saved_after_it` leaves, apart from clocks, and there the result must stay. 578639dc called both `disputed`, left them out of listings, and let them be fetched. Its steps are back, as `a_result_from_boots_that_a_deletion_never_saw_…` |
| `a_run_that_is_done_again_and_deleted_…` | Restored. It must now deny the run at the first try and with every ledger lost, where 578639dc had five tries and could dispute |
| `a_deletion_in_a_teams_etcd_takes_…` | Its premise is gone: three empty stores of five wait for the other two |
| A value of 95afe40e that is damaged in one ledger | It could be served as a result's figures, for good. The servers now compare each result's revision and checksum at the upgrade, and take the text that most have. `a_result_that_is_damaged_in_one_ledger_of_95afe40e_…` fails without that. Sweeps and runs without a result are not compared |
| A result of 95afe40e in one store, with every ledger lost | A limit. A deletion while that server was away leaves the same disks as a save with one other disk rolled back. Serving it loses nothing |
| Not listed: the same with an older ledger, in `…_although_its_ledger_has_gone_back` | A limit in the other direction. An older ledger looks like the latest, in which such a result was deleted. 578639dc disputed it, and now only its file is kept. The promises say so |

## What the list left out

| Test | Judgement |
|---|---|
| `servers_agree_after_a_rebuild_…`, `last_survivor_is_refused_…`, `a_file_that_…_is_kept_…`, `a_record_that_cannot_be_opened_is_replaced_…`, `a_disk_from_before_a_rescue_…` | Renamed. They lost only steps and words about logs, and about files set aside |
| `a_deletion_disputes_a_newer_result_…` | Now `a_deletion_spares_a_newer_result_…`, which is stricter |
| `an_old_disk_does_not_make_up_a_quorum_with_…`, `an_operator_can_rebuild_…`, `a_disk_that_is_lost_just_after_…`, `two_of_five_servers_delete_nothing_…` | They wait for records and not for logs. Their assertions hold or are stricter |
| `a_server_that_has_been_away_says_…` | It sleeps for 10 s where it counted heartbeats. On a slow machine it shows less, but cannot fail for that |
| Two tests that repeated their set-up until a deletion was ordinary | They have one try, which is stricter |
| `disks_that_were_given_up_and_put_back_…` | It lost two rounds of losing every ledger, which every start now does |

The other tests that are gone had etcd's files for a premise, and their replacements are as strict.

## The three reproductions, and the audit

- The tests that replace `damaged-ledger-file-gives-wrong-figures` and `restarts-copy-a-damaged-ledger-over-good-ones` were weaker. One had no result, and the other asked a single server and restarted none.
  `a_record_that_is_damaged_in_one_store_is_neither_served_nor_copied_to_servers_that_restart` has the scripts' steps. It passed without a fix.
- The replacement of `last-survivor-cuts-a-damaged-log-and-servers-disagree` is stricter, since it accepts no refusal.
- The audit's new trigger could pause `etcd --version`, which a server runs just after that line of its log, and so miss the member. It now waits for the member's own process.

## Quorums

Reading found no loss with three or five servers. A record is in two of three or three of five stores, and a read counts only servers that have caught up.
An old or empty disk catches up from a majority of those, or from every server. Files are on two machines even with five servers, which the limits say.

**Two ledgers at once are common.** When every member was stopped, server 2 founded an etcd 2 s after server 1 each time, because it asks its partners before a probe that then takes 2 s. That costs about 2 s.
Two ledgers can each commit one run. Both records then stay live, with their files, and have one digest. A reader may see the attempts of one and later of the other, if they were committed within one exchange of each other.

**Replacing etcd did not stop progress.** Each figure is one try, at a load of about 80 on 32 cores.

| Trial | New etcds after the first | Outcome |
|---|---|---|
| Three servers, two workers and 12 busy loops on one core | 0 | 60 of 60 runs, in 40 s |
| Every member stopped for 13 s, with 8 s between, four times | 8 | 1,500 of 1,500 runs, in 92 s |

A new etcd needs every server's probe to fail for 8 s on end. A server that is starved itself loses touch with the others first, and founds nothing.
The wait goes back to 8 s once an etcd works. So stalls that keep coming sooner than a run's next checkpoint would keep that run from ending. A worker's lease also lasts 8 s, so the earlier design was no better placed. That was not tried.

## Checks after these changes

Each was run once, on a build that was not a release build. The audit kept every check that it tried, in the parts `survivor` and `queue` with seed 1702, and in two rounds of `lose_a_disk_while_a_server_rejoins` with seed 1701.
Of the cluster's 190 tests of the command line, one failed, as it did before: `a_comparison_whose_results_were_not_all_fetched_…`, which is about the pages of a local folder.
