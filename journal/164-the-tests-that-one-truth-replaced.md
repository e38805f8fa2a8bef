# The tests that one truth replaced

[The redesign](160-one-truth.md) took away the premise of many tests. This lists each, with what stands in its place, so that someone else can check that nothing has become more lenient.
[That check](170-reviewing-one-truth.md) added to the list, and restored two of the tests.
Tests of the command line are in `crates/cli/tests/cli/cluster/`. Those that are not named here kept their steps and their assertions. Where one waited for etcd's logs to agree, it now waits for the stores to.

## Where the promise itself has changed

| Before | Now |
|---|---|
| A result that a deletion might have meant was `disputed` | It is kept, and served. [Why](162-what-no-cluster-can-know.md#a-deletion-that-is-away) |
| After going on from an old disk, a deletion could be proved later than a result in an unheard store, and took it | It takes that result only if it was made for a submission that the deletion had seen. Otherwise the result returns with its store. |
| With a team's etcd, most servers could start without the rest, and one of two could answer | They wait for every server, as the others do. Two servers need both |
| A result of 95afe40e that only one store had, with every ledger lost, was `disputed` | It is served |
| A sweep was lost with the ledger | It is kept |

So `a_run_that_is_done_again_and_deleted_does_not_come_back_with_an_unheard_store`, `a_deletion_in_a_teams_etcd_takes_the_earlier_result_that_two_unheard_stores_have` and
`a_deleted_run_is_not_served_again_after_a_break_whichever_ledger_the_cluster_goes_on_from` are gone. They are replaced by tests that are more lenient on that one point:
`results_that_a_deletion_had_not_seen_return_with_their_store_and_can_be_deleted_for_good` and `catalog::tests::an_unconfirmed_result_that_turns_up_neither_replaces_the_confirmed_one_nor_outlives_its_deletion`.

## Reproductions that can no longer be set up

Each looks for a result's record in etcd's files, where there is none.

| Reproduction | Replaced by |
|---|---|
| `damaged-ledger-file-gives-wrong-figures` | `a_changed_bit_in_a_running_etcd_is_never_served`, `a_damaged_record_is_never_put_back_while_a_sound_one_is`, and the audit's new fault `change_figures_in_one_store` |
| `restarts-copy-a-damaged-ledger-over-good-ones` | The same, and `no_damage_to_etcds_files_costs_a_result_or_a_queued_run` |
| `last-survivor-cuts-a-damaged-log-and-servers-disagree` | `a_last_survivor_that_was_rejoining_and_whose_log_is_damaged_keeps_its_results_and_its_queue` |

In the audit, `lose_a_disk_while_a_server_rejoins` waited for the file `etcd/joining`. It now waits for the log's line that says the same. No check, limit or time was changed.

## Tests that are gone

| Tests | Their premise | Replaced by |
|---|---|---|
| `a_changed_bit_in_one_ledger_…`, `a_damaged_database_neither_leads_…`, `a_changed_bit_in_the_key_of_a_deletion_…`, `a_deletion_that_is_damaged_in_a_running_leader_…`, `a_member_whose_database_makes_heartbeats_…` | Results and deletions in etcd's database | `a_changed_bit_in_a_running_etcd_is_never_served`, which damages all three members, and `a_result_whose_every_record_is_damaged_is_not_denied` |
| `a_member_that_applies_part_of_its_log_twice_…`, `a_leader_that_skips_…`, `a_server_that_must_outvote_…`, `a_member_that_skips_…`, `a_learner_gets_its_vote_…`, `a_log_that_ends_before_its_own_mark_…`, `a_log_that_cannot_be_opened_…`, `a_disk_from_before_every_log_was_lost_…` | A member that starts from its disk | `no_damage_to_etcds_files_costs_a_result_or_a_queued_run`, which damages every member at once and loses a store too |
| `a_last_survivor_with_a_damaged_log_…`, `a_last_survivor_founds_a_ledger_if_…`, `a_last_survivor_that_was_rejoining_keeps_…` | The same | `a_last_survivor_that_was_rejoining_and_whose_log_is_damaged_…`, which must keep its queue as well |
| `an_etcd_that_hangs_on_the_longest_log_…`, `a_server_whose_etcd_cannot_start_says_what_to_do_…` | The same | `an_etcd_that_hangs_as_it_is_founded_…`, `a_server_whose_etcd_cannot_start_says_so_…` |
| `an_old_disk_from_the_moment_of_a_rejoin_…` | The file `joining` | `an_old_disk_that_goes_undetected_…`, which is the same without that file |
| The two `…_a_later_term_…`, `the_marks_of_another_history_…`, the two `a_server_keeps_its_vote_…`, `a_leader_that_wakes_with_another_history_…` | Raft logs of two histories with one cluster id | Each etcd has an id of its own. `a_server_that_wakes_with_another_history_…` and `servers_that_went_on_from_an_old_disk_…` stay, and `server::founding::simulation` is new |
| `a_rescue_counts_as_the_latest_although_the_clock_…` | Generations in `marks.json` | `a_last_survivor_goes_on_from_its_own_time_although_the_clock_has_gone_back` |
| `a_value_of_an_earlier_build_gets_a_checksum_…`, `a_member_that_has_a_values_checksum_…`, `a_store_of_an_earlier_build_is_taken_…`, both `results_of_a_build_without_records_…`, `an_earlier_builds_result_…_is_disputed_…`, `a_server_that_is_slow_in_an_upgrade_…`, `a_sound_record_that_an_earlier_build_set_aside_…`, `an_unmarked_folder_is_not_taken_…` | This build playing an earlier one | `earlier/`, on folders that those builds really wrote. A value that was damaged in the latest ledger before it had a checksum is no longer outvoted by the other two |
| The three `…_in_a_teams_etcd_that_its_watch_does_not_follow` | Answers that came from etcd | `a_teams_etcd_that_loses_or_damages_keys_…`, where the answers must be right and not only withheld |
| `a_server_whose_watch_lags_admits_no_worker_…` | Builds listed in etcd | The tests of builds in `workers.rs` |
| `most_of_five_servers_do_not_deny_what_the_other_two_saved_…` | A record in two of five stores | It is in three. `servers_that_are_rolled_back_with_their_memory_…` and the simulation of five servers |
| The unit tests of the log's parser, the marks, the election gate and renewals, and the fuzzer's target `etcd-log` | That code | `catalog::tests`, and both simulations |

## Tests whose assertions changed

| Test | Change |
|---|---|
| `a_deletion_spares_a_newer_result_…`, `a_deletion_spares_a_result_that_other_servers_saved_after_it`, `a_deletion_on_a_disk_that_was_given_up_…`, `disks_that_were_given_up_and_put_back_…` | The result must be served and fetched, where it was disputed. No record is backdated, since no rule reads its date |
| `a_start_on_the_wrong_folders_…` | Of a result's two records, which name the same files, the first counts and not the second |
| `a_good_disk_brings_back_…`, `servers_that_a_last_survivor_could_not_ask_…`, `an_old_disk_does_not_make_up_a_quorum_and_…` | They no longer look for a log that was set aside, or for new members |
| `servers_that_went_on_from_an_old_disk_…`, `a_trusted_old_disk_that_has_no_quorum_yet_…` | There is no wait between two histories, and a trusted disk starts no etcd before it has a majority |
| `a_backup_of_a_teams_etcd_does_not_cancel_…`, `a_command_submits_its_sweep_again_if_every_disk_is_lost` | The sweep must outlive etcd. It is submitted again only if the store is lost |
| `a_server_that_was_away_does_not_answer_alone_…`, `a_deletion_is_confirmed_only_if_any_three_…` | They start every server, and expect other words |
| `a_peer_that_has_another_token_…` | The word "token" is in the server's log, and not in its answer |
| `a_sweep_that_was_not_submitted_in_full_…` | Such a sweep must not be there at all |
| `a_save_that_arrives_between_two_tries_of_a_delete_…` | A deletion cannot be in the ledger and not in the store, so its first try succeeds |
| The test of a submission's limits in `security.rs` | An unknown `since` gives every run, where it gave none |
