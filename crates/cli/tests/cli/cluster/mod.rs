//! Clusters of real servers, etcd members and workers.

mod backups;
mod deletions;
mod earlier;
mod faults;
mod fetches;
mod first_start;
mod folders;
mod histories;
mod late;
mod ledgers;
mod library;
mod load;
mod moves;
mod network;
mod pages;
mod repeats;
mod resizing;
mod results;
mod sampled_faults;
mod scheduling;
mod searches;
mod security;
mod servers;
mod sizes;
mod slurm;
mod small_disks;
mod splits;
mod storage;
mod stores;
mod upgrades;
mod windows;
mod workers;

use std::path::PathBuf;

use fabric_cluster::api::{ClusterStatus, Follow, ListRuns, ListSweeps, ServerStatus};
use fabric_cluster::{Hash, Remote, RunRecord};
use rustix::process::Signal;

use crate::harness::{Ended, INCAST, Running, TestDir, signal, wait_for};

/// Goes after a command that uses the cluster.
const THERE: &str = "--cluster c/cluster.toml";
/// Makes the scenario take far longer than any test.
const ENDLESS: &str = "--set reads.0.bytes=1GB --set reads.0.count=1000";

/// A local cluster in `c/` in a test folder that has `scenario.toml`. It is ended with its test.
struct Cluster {
    test_dir: TestDir,
    remote: Remote,
}

impl Cluster {
    /// Three servers that count as three machines.
    fn with_workers(workers: usize) -> Self {
        Self::new(&format!("--servers 3 --workers {workers} --as-separate-machines"))
    }

    fn new(flags: &str) -> Self {
        let test_dir = TestDir::with_scenario(INCAST);
        let up = test_dir.call(&format!("cluster up --local --dir c --threads 1 {flags}"));
        if up.code != Some(0) {
            test_dir.call("cluster down --dir c");
        }
        up.exits(0);
        Self { remote: Remote::open(&test_dir.path("c/cluster.toml")).unwrap(), test_dir }
    }

    /// Starts whatever is not running.
    fn up(&self, workers: usize) {
        self.test_dir
            .call(&format!("cluster up --local --dir c --threads 1 --workers {workers}"))
            .exits(0);
    }

    /// Starts one server, without waiting for it to answer.
    fn start_server(&self, name: &str) -> Running {
        self.test_dir.start(&format!("cluster server c/{name}.toml --dir c/{name}"))
    }

    fn call(&self, args: &str) -> Ended {
        self.start(args).wait()
    }

    fn start(&self, args: &str) -> Running {
        self.test_dir.start(&format!("{args} {THERE}"))
    }

    fn status(&self) -> ClusterStatus {
        serde_json::from_str(&self.test_dir.call("cluster status --json --dir c").exits(0).stdout)
            .unwrap()
    }

    fn server(&self, what: &str, is_it: impl Fn(&ServerStatus) -> bool) -> ServerStatus {
        let is_it = |server: &ServerStatus| server.etcd_pid.is_some() && is_it(server);
        wait_for(what, || self.status().servers.into_iter().find(is_it))
    }

    fn leader(&self) -> ServerStatus {
        self.server("a leader", |server| server.is_leader)
    }

    /// Kills a server, which takes its etcd with it.
    fn kill_server(&self, name: &str) {
        let pid_file = self.test_dir.path(&format!("c/{name}.pid"));
        signal(std::fs::read_to_string(&pid_file).unwrap().trim().parse().unwrap(), Signal::KILL);
        wait_for("it to end", || std::fs::File::open(&pid_file).unwrap().try_lock_shared().ok());
    }

    fn runs(&self) -> Vec<RunRecord> {
        let all = ListRuns { limit: usize::MAX, ..ListRuns::default() };
        self.remote.wait(self.remote.client.list(all)).unwrap().runs
    }

    fn run_where(&self, what: &str, is_it: impl Fn(&RunRecord) -> bool) -> RunRecord {
        wait_for(what, || self.runs().into_iter().find(&is_it))
    }

    /// Waits until a sweep of so many runs has been submitted in full.
    fn sweep_of(&self, runs: usize) -> Hash {
        wait_for("the sweep", || {
            let sweeps = self.remote.call(&ListSweeps { limit: 10 }).unwrap();
            let sweep = sweeps.iter().find(|it| it.sweep.runs == runs)?.sweep.id;
            let news = self.remote.call(&Follow { sweep, since: 0 }).unwrap();
            (news.changed.len() == runs).then_some(sweep)
        })
    }

    fn stored(&self, server: &str, file: Hash) -> PathBuf {
        self.test_dir.path(&format!("c/{server}/store/{}/{file}", &file.to_string()[..2]))
    }

    fn holds(&self, server: &str, file: Hash) -> bool {
        std::fs::read(self.stored(server, file)).is_ok_and(|bytes| Hash::of(&bytes) == file)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.test_dir.call("cluster down --dir c");
    }
}

const SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];

fn bundle(run: &RunRecord) -> Hash {
    run.result.as_ref().expect("the run has a result").bundle
}

/// Why each attempt is incomplete. One that is not has an empty reason.
fn reasons(run: &RunRecord) -> Vec<String> {
    let endings = run.attempts.iter().map(|attempt| attempt.ending.clone());
    endings.map(|ending| ending.and_then(|it| it.reason).unwrap_or_default()).collect()
}

/// Addresses on loopback that no other test has.
fn own_addresses() -> [String; 3] {
    [(); 3].map(|()| fabric_cluster::local::own_loopback().to_string())
}
