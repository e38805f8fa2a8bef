//! Commands that are given twice, or too late.

use std::fs;

use fabric_cluster::api::ListSweeps;
use fabric_cluster::{Cause, Kind, RunRecord};

use super::scheduling::causes;
use super::{Cluster, bundle};
use crate::harness::{names_in, wait_for};

const SWEEP: &str = "sweep scenario.toml --scheme hpcc --out s --seeds";

#[test]
fn a_repeated_fetch_gets_the_rest_and_refuses_a_folder_that_differs() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call(&format!("{SWEEP} 3")).exits(0);
    let fetch = format!("runs fetch --sweep {} --out f", cluster.sweep_of(3));
    cluster.call(&fetch).exits(0);
    fs::remove_dir_all(cluster.test_dir.path("f/hpcc/seed-2")).unwrap();
    cluster.call(&fetch).exits(0);
    assert_eq!(names_in(&cluster.test_dir.path("f/hpcc")).len(), 3);

    cluster.test_dir.write("f/hpcc/seed-1/scenario.toml", "edited");
    cluster.call(&fetch).exits(2).complains("already exists");
}

#[test]
fn a_command_goes_on_in_a_folder_that_has_some_of_its_results_and_in_no_other() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let run = "run scenario.toml --scheme hpcc --out o";
    cluster.call(&format!("{run} --seeds 2")).exits(0);
    cluster.call(&format!("{run} --seeds 3")).exits(0);
    assert_eq!(names_in(&cluster.test_dir.path("o/hpcc")).len(), 3);

    let other = cluster.call(&format!("{run} --set switch.buffer=9MB"));
    assert!(!other.exits(2).complains("already exists").stderr.contains("--resume"));
    cluster.test_dir.call(&format!("{run} --seed 4")).exits(0);
    let local = cluster.test_dir.run_folder("o", "hpcc", 4).summary();
    cluster.call(&format!("{run} --seed 4")).exits(2).complains("already exists");
    assert_eq!(cluster.test_dir.run_folder("o", "hpcc", 4).summary(), local);
}

#[test]
fn a_folder_with_a_result_that_the_cluster_lacks_is_refused_before_anything_is_done() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let run = "run scenario.toml --scheme hpcc --out o";
    cluster.test_dir.call(&format!("{run} --seed 2 --seeds 2")).exits(0);
    let contents = || {
        let verdict = fs::read(cluster.test_dir.path("o/verdict.json")).ok();
        (["o", "o/hpcc"].map(|it| names_in(&cluster.test_dir.path(it))), verdict)
    };
    let before = contents();
    cluster.call(&format!("{run} --seeds 3")).exits(2).complains("give another --out");
    assert_eq!((contents(), cluster.runs().len()), (before, 0));

    let run = "run scenario.toml --scheme hpcc --out fetched";
    cluster.call(&format!("{run} --seeds 1")).exits(0);
    cluster.call(&format!("runs delete {}", cluster.runs()[0].key)).exits(0);
    cluster.call(&format!("{run} --seeds 2")).exits(2).complains("give another --out");
    assert!(cluster.runs().is_empty());
}

#[test]
fn a_server_that_drops_its_copy_of_a_file_as_it_serves_it_does_not_call_that_missing() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    let sweep = cluster.remote.call(&ListSweeps { limit: 1 }).unwrap().remove(0).sweep;
    cluster.kill_server("server-1");
    let library = cluster.test_dir.compile_library("lose_file", include_str!("lose_file.c"));
    let preload = format!("env LD_PRELOAD={} LOST_FILE={}", library.display(), sweep.outline);
    let _server =
        cluster.test_dir.start_under(&preload, "cluster server c/server-1.toml --dir c/server-1");
    wait_for("server 1", || cluster.runs_at(0));

    let client = cluster.client_of(0);
    let errors = (0..30).filter_map(|_| cluster.remote.wait(client.outline(&sweep)).err());
    let kinds = Vec::from_iter(errors.map(|error| error.kind));
    assert!(!kinds.is_empty() && kinds.iter().all(|&it| it == Kind::Unavailable), "{kinds:?}");
}

#[test]
fn a_fetch_goes_on_past_a_lost_result() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call(&format!("{SWEEP} 10")).exits(0);
    let lost = cluster.runs().into_iter().min_by_key(|run| run.key).unwrap();
    fs::remove_file(cluster.stored("server-1", bundle(&lost))).unwrap();
    let fetch = format!("runs fetch --sweep {} --out f", cluster.sweep_of(10));
    cluster.call(&fetch).exits(3).complains(&format!("cannot fetch run {}", lost.key.short()));
    assert_eq!(names_in(&cluster.test_dir.path("f/hpcc")).len(), 9);
}

#[test]
fn a_fetch_goes_on_past_runs_that_have_been_deleted_or_queued_again_since_it_began() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let worker = cluster.start(super::upgrades::WORKER);
    cluster.call(&format!("{SWEEP} 3")).exits(0);
    drop(worker);
    let mut runs = cluster.runs();
    runs.sort_by_key(|run| run.seed);
    cluster.call(&format!("runs delete {} {}", runs[0].key, runs[1].key)).exits(0);
    let _again = cluster.start("sweep scenario.toml --scheme hpcc --out again");
    cluster.run_where("the first to be queued", |run| run.state.is_pending());

    let place = |run: &RunRecord| (run.key, cluster.test_dir.path(&format!("f/{}", run.seed)));
    let wanted = Vec::from_iter(runs.iter().map(place));
    let fetched = cluster.remote.wait(cluster.remote.client.fetch_available(&wanted)).unwrap();
    let kinds = Vec::from_iter(fetched.into_iter().map(|it| it.err().map(|error| error.kind)));
    assert_eq!(kinds, [Some(Kind::Gone), Some(Kind::Gone), None]);
}

#[test]
fn a_run_that_is_named_twice_is_fetched_and_deleted_once() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call(&format!("{SWEEP} 1")).exits(0);
    let key = cluster.runs()[0].key;
    let twice = format!("{key} {}", key.short());
    cluster.call(&format!("runs fetch {twice} --out f")).exits(0).prints("f/hpcc/seed-1");
    cluster.call(&format!("runs delete {twice}")).exits(0).prints("Deleted 1 run");
}

#[test]
fn cancelling_a_sweep_that_has_ended_changes_nothing() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call(&format!("{SWEEP} 1")).exits(0);
    let cancel = format!("sweeps cancel {}", cluster.sweep_of(1));
    cluster.call(&cancel).exits(0).prints("has ended already");
    cluster.call("sweeps list").exits(0).prints("ended");
}

#[test]
fn a_result_that_gets_its_tables_is_not_committed_again_and_its_fetch_can_be_repeated() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.call("sweep scenario.toml --scheme hpcc --metrics-only --out figures").exits(0);
    let fetch = format!("runs fetch {} --out", cluster.runs()[0].key);
    cluster.call(&format!("{fetch} f")).exits(0);
    cluster.call(&format!("{SWEEP} 1")).exits(0);
    for out in ["f", "g"] {
        cluster.call(&format!("{fetch} {out}")).exits(0);
        cluster.test_dir.call(&format!("check {out}")).exits(0);
    }
    assert_eq!(causes(&cluster.runs()[0]), [Cause::Committed, Cause::Remade]);
}

#[test]
fn a_fetch_goes_on_past_a_deleted_run_and_leaves_each_other_where_it_is() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let sweep = format!("{SWEEP} 1 --vary switch.buffer=16MB,32MB");
    cluster.call(&sweep).exits(0);
    let [gone, kept] = [0, 1].map(|at| cluster.runs()[at].key.short());
    let fetch = |out: &str, code| {
        cluster.call(&format!("runs fetch {gone} {kept} --out {out}")).exits(code);
        cluster
            .call(&format!("runs fetch --sweep {} --out {out}", cluster.sweep_of(2)))
            .exits(code);
        fabric_bench::find_runs(cluster.test_dir.path(out)).unwrap().len()
    };
    assert_eq!(fetch("before", 0), 2);
    cluster.call(&format!("runs delete {gone}")).exits(0);
    assert_eq!([fetch("before", 3), fetch("after", 3)], [2, 1]);
    cluster.call(&sweep).exits(0);
    assert_eq!(fetch("after", 0), 2);
}
