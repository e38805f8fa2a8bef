//! A deletion is checked whole before anything goes, takes only what it found, and can be repeated.

use fabric_cluster::api::{CancelSweep, ListSweeps};
use fabric_cluster::{Hash, State};

use super::Cluster;
use super::late::Relay;

const RUN: &str = "run scenario.toml --scheme hpcc";

impl Cluster {
    fn cancelled_sweep_of(&self, runs: usize) -> Hash {
        let command =
            self.start(&format!("sweep scenario.toml --scheme hpcc --seeds {runs} --out s"));
        let sweep = self.sweep_of(runs);
        self.remote.call(&CancelSweep { sweep }).unwrap();
        command.wait();
        sweep
    }

    fn count_sweeps(&self) -> usize {
        self.remote.call(&ListSweeps { limit: 9 }).unwrap().len()
    }
}

#[test]
fn a_refused_deletion_deletes_nothing_although_it_would_take_several_requests() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let sweep = cluster.cancelled_sweep_of(501);
    let last = cluster.runs().into_iter().max_by_key(|run| run.key).unwrap();
    let _waiting = cluster.start(&format!("{RUN} --seed {} --out o", last.seed));
    cluster.run_where("it to be queued", |run| run.key == last.key && run.state == State::Queued);

    cluster.call(&format!("runs delete --sweep {sweep}")).exits(2).complains("queued or running");
    assert_eq!(cluster.runs().len(), 501);
}

#[test]
fn a_slow_deletion_of_cancelled_runs_spares_the_result_that_one_of_them_has_got() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let delete = format!("runs delete --sweep {}", cluster.cancelled_sweep_of(3));
    cluster.up(1);
    let ended = Relay::interrupt(&cluster, &delete, "runs/delete", false, || {
        cluster.finish_run(2);
    });
    ended.exits(3).prints("Deleted 2 runs").complains("is kept");
    cluster.call(&format!("runs fetch {} --out back", cluster.runs()[0].key)).exits(0);
    cluster.call(&delete).exits(0).prints("Deleted 1 run");
}

#[test]
fn a_slow_deletion_spares_a_result_that_has_been_saved_or_reused_since() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.call(&format!("{RUN} --seed 9 --out local")).exits(0);
    for ask in ["save local", "sweep scenario.toml --scheme hpcc --out o"] {
        cluster.call(ask);
        let key = cluster.runs()[0].key;
        let (delete, ask_again) = (format!("runs delete {key}"), || _ = cluster.call(ask));
        Relay::interrupt(&cluster, &delete, "runs/delete", false, ask_again).exits(3);
        cluster.call(&format!("runs fetch {key} --out back")).exits(0);
    }
}

#[test]
fn a_slow_deletion_spares_a_sweep_that_has_been_submitted_again() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.finish_run(1);
    let delete = format!("runs delete --sweep {}", cluster.sweep_of(1));
    let submit_again = || _ = cluster.call(&format!("{RUN} --out again")).exits(0);
    Relay::interrupt(&cluster, &delete, "sweeps/forget", false, submit_again).exits(3);
    assert_eq!((cluster.runs().len(), cluster.count_sweeps()), (1, 1));
}

#[test]
fn a_deletion_succeeds_although_its_server_dies_before_or_after_any_step() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    for path in ["runs/delete", "sweeps/forget"] {
        for is_delivered in [false, true] {
            let delete = format!("runs delete --sweep {}", cluster.cancelled_sweep_of(2));
            let ended = Relay::interrupt(&cluster, &delete, path, is_delivered, || {
                cluster.kill_server("server-1");
                cluster.up(0);
            });
            ended.exits(0).prints("Deleted 2 runs");
            assert_eq!((cluster.runs().len(), cluster.count_sweeps()), (0, 0));
        }
    }
}
