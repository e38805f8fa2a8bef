//! Nothing is given up that may be a last copy, although each server has only its share of the files.

use std::fs;

use fabric_cluster::api::DeleteRuns;

use super::{Cluster, bundle};
use crate::harness::wait_for;

const FOUR_WITH_TWO_COPIES: &str = "--servers 4 --copies 2 --workers 0 --as-separate-machines";

#[test]
fn the_newest_server_stays_while_another_has_lost_its_disk() {
    let cluster = Cluster::new("--servers 3 --copies 2 --workers 0 --as-separate-machines");
    cluster.add_server();
    cluster.up(0);
    cluster.wait_until_settled_with(4);
    let runs = cluster.save_runs(1, 30);
    cluster.wait_for_copies(2, &runs, &[1, 2, 3, 4]);

    cluster.lose(2);
    cluster.remove_server(4).exits(3).complains("server-2 must be up");
    cluster.up(0);
    cluster.assert_fetches(&runs);
}

#[test]
fn a_server_that_has_just_lost_its_disk_gets_its_files_before_another_is_removed() {
    let cluster = Cluster::new(FOUR_WITH_TWO_COPIES);
    let runs = cluster.save_runs(1, 30);
    cluster.wait_for_copies(2, &runs, &[1, 2, 3, 4]);

    cluster.lose(2);
    let _second = cluster.start_server("server-2");
    cluster.remove_server_in_the_end(3);
    assert!(runs.iter().all(|run| cluster.holders(run, &[1, 2, 4]).len() >= 2));
}

#[test]
fn a_server_that_is_away_with_a_last_sound_copy_stays_and_the_result_is_named() {
    let cluster = Cluster::new(FOUR_WITH_TWO_COPIES);
    let (runs, all) = (cluster.save_runs(1, 3), [1, 2, 3, 4]);
    cluster.wait_for_copies(2, &runs, &all);
    let [leaver, other] = cluster.holders(&runs[0], &all)[..] else { panic!("it has two copies") };
    cluster.kill_server(&format!("server-{leaver}"));
    fs::write(cluster.stored(&format!("server-{other}"), bundle(&runs[0])), "damaged").unwrap();
    cluster.wait_until_up_to_date(3);

    let refusal = cluster.remove_server(leaver).exits(3).complains(&runs[0].key.short());
    assert!(!refusal.stderr.contains(&runs[1].key.short()), "{}", refusal.stderr);

    cluster.up(0);
    cluster.remove_server(leaver).exits(0);
    let staying = Vec::from_iter(all.into_iter().filter(|&it| it != leaver));
    assert!(runs.iter().all(|run| cluster.holders(run, &staying).len() >= 2));
}

#[test]
fn two_lost_servers_of_five_are_removed_once_the_results_that_only_they_had_are_deleted() {
    let cluster = Cluster::new("--servers 5 --copies 2 --workers 0 --as-separate-machines");
    let (runs, all) = (cluster.save_runs(1, 10), [1, 2, 3, 4, 5]);
    cluster.wait_for_copies(2, &runs, &all);
    let lost = cluster.holders(&runs[0], &all);
    let (gone, kept): (Vec<_>, Vec<_>) =
        runs.into_iter().partition(|run| cluster.holders(run, &all) == lost);
    lost.iter().for_each(|&number| cluster.lose(number));
    cluster.wait_until_up_to_date(3);

    let ids = Vec::from_iter(gone.iter().map(|run| run.key.short()));
    let refusal = cluster.remove_server(lost[0]).exits(3);
    assert!(ids.iter().all(|id| refusal.stderr.contains(id)), "{}", refusal.stderr);
    cluster.call(&format!("runs delete {}", ids.join(" "))).exits(0);
    for number in lost {
        cluster.remove_server(number).exits(0);
    }
    cluster.assert_fetches(&kept);
}

#[test]
fn two_of_five_servers_with_three_copies_delete_nothing() {
    let cluster = Cluster::new("--servers 5 --workers 0 --as-separate-machines");
    let (runs, all) = (cluster.save_runs(1, 1), [1, 2, 3, 4, 5]);
    cluster.wait_for_copies(3, &runs, &all);
    let (holders, delete) = (cluster.holders(&runs[0], &all), DeleteRuns::of(&runs));
    let name = |holder: usize| format!("server-{}", holders[holder]);
    cluster.record_of(&name(0), runs[0].key);
    all.iter().for_each(|number| cluster.kill_server(&format!("server-{number}")));
    let _first = cluster.start_server_with(&name(0), "--last-survivor");
    wait_for("the survivor", || cluster.runs_at(holders[0] - 1));
    let _second = cluster.start_server(&name(1));
    cluster.wait_until_it_says(holders[1] - 1, "most of the other servers are silent");
    let error = cluster.remote.wait(cluster.client_of(holders[0] - 1).call(&delete)).unwrap_err();
    assert!(error.message.contains("too few servers are up"), "{error}");
    cluster.assert_fetches(&runs);

    let _third = cluster.start_server(&name(2));
    assert_eq!(wait_for("its confirmation", || cluster.remote.call(&delete).ok()), 1);
    assert!(wait_for("an answer", || cluster.runs_at(holders[2] - 1)).is_empty());
}
