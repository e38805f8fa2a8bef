//! Workers as a job array of a real Slurm.

mod daemons;

use fabric_cluster::api::{ClusterStatus, ListRuns};
use fabric_cluster::{Cause, Remote};
use rustix::process::Signal;

use super::load::under_load;
use super::{ENDLESS, THERE, own_addresses, signal};
use crate::harness::{Ended, INCAST, TestDir, say_skipped, wait_for};
use daemons::{NODES, Slurm};

const UP: &str = "cluster up --local --slurm --dir c --as-separate-machines --sbatch=--time=600";

/// Someone who can submit to Slurm. Their cluster ends with them.
struct User {
    test_dir: TestDir,
    slurm: Slurm,
}

impl User {
    /// `None` without root, which slurmd needs.
    fn new() -> Option<Self> {
        if !rustix::process::geteuid().is_root() {
            say_skipped("Slurm's daemons need root");
            return None;
        }
        Some(Self { test_dir: TestDir::with_scenario(INCAST), slurm: Slurm::start() })
    }

    /// This user's profile has a filter for `squeue`, which must hide no worker from the command.
    fn call(&self, args: &str) -> Ended {
        let conf = self.slurm.conf();
        let env = format!("env SQUEUE_PARTITION=another SLURM_CONF={}", conf.display());
        self.test_dir.start_under(&env, args).wait()
    }

    /// Waits until there is a task for each of these counts of restarts, and its worker has joined.
    fn status_after(&self, restarts: &[u32]) -> ClusterStatus {
        wait_for(&format!("workers with {restarts:?} restarts"), || {
            let printed = self.call("cluster status --json --dir c").exits(0).stdout;
            let status: ClusterStatus = serde_json::from_str(&printed).unwrap();
            let is_so = status.slurm.iter().map(|task| &task.restarts).eq(restarts);
            (is_so && status.workers.len() == restarts.len()).then_some(status)
        })
    }

    fn wait_for_a_result_from(&self, worker: &str) {
        let remote = Remote::open(&self.test_dir.path("c/cluster.toml")).unwrap();
        wait_for(&format!("a result from {worker}"), || {
            let page = remote.call(&ListRuns { limit: 50, ..ListRuns::default() }).unwrap();
            let attempts = page.runs.into_iter().flat_map(|run| run.attempts);
            let mut endings = attempts.filter(|it| it.worker == worker).filter_map(|it| it.ending);
            endings.find(|ending| ending.cause == Cause::Committed)
        });
    }
}

impl Drop for User {
    fn drop(&mut self) {
        self.call("cluster down --dir c");
    }
}

fn has_ended(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, |it| it.contains("zombie"))
}

#[test]
fn slurm_brings_back_workers_that_die_run_out_of_time_or_lose_their_node_under_a_sweep() {
    let Some(user) = User::new() else { return };
    user.call(&format!("{UP} --workers 3")).exits(0);
    let first = user.status_after(&[0, 0, 0]);
    assert_eq!(user.slurm.ask("squeue -h -r -o %l"), "10:00:00\n".repeat(3));

    under_load(&user.test_dir, "", |load| {
        signal(first.workers[0].pid, Signal::KILL);
        // This is what Slurm sends before the time limit.
        user.slurm.ask(&format!("scancel --batch --signal=USR1 {}_2", first.slurm[1].job));
        let second = user.status_after(&[1, 1, 0]);
        second.workers.iter().for_each(|worker| user.wait_for_a_result_from(&worker.name));

        let failed = &second.slurm[0].place;
        assert!(NODES.contains(&failed.as_str()), "{failed}");
        user.slurm.ask(&format!("scontrol update NodeName={failed} State=DOWN Reason=test"));
        let restarts = second.slurm.iter().map(|it| it.restarts + u32::from(it.place == *failed));
        let third = user.status_after(&Vec::from_iter(restarts));
        assert!(third.slurm.iter().all(|task| task.place != *failed));
        user.wait_for_a_result_from(&third.workers[0].name);
        load.goes_on();
    });
}

#[test]
fn a_worker_that_nears_a_real_time_limit_hands_its_run_back_and_is_requeued() {
    let Some(user) = User::new() else { return };
    user.call(&format!("{UP} --workers 1 --sbatch=--time=2")).exits(0);
    user.status_after(&[0]);
    let _run = user.test_dir.start(&format!("run scenario.toml --scheme hpcc {ENDLESS} {THERE}"));

    let remote = Remote::open(&user.test_dir.path("c/cluster.toml")).unwrap();
    let attempts = wait_for("the run to be taken up again", || {
        let page = remote.call(&ListRuns { limit: 1, ..ListRuns::default() }).unwrap();
        let attempts = page.runs.into_iter().next()?.attempts;
        attempts.last()?.worker.ends_with("_1.1").then_some(attempts)
    });
    assert_eq!(attempts[attempts.len() - 2].ending.as_ref().unwrap().cause, Cause::Released);
}

#[test]
fn up_submits_only_what_is_missing_and_down_leaves_nothing_in_the_queue() {
    let Some(user) = User::new() else { return };
    user.call(&format!("{UP} --sbatch=--partition=nowhere")).exits(3).complains("partition");
    user.call(&format!("{UP} --workers 2 --threads 3")).exits(0);
    let first = user.status_after(&[0, 0]);
    assert_eq!(first.workers[0].threads, 3);

    // A worker that someone cancels stays away.
    user.slurm.ask(&format!("scancel {}_1", first.slurm[0].job));
    assert_eq!(user.status_after(&[0]).workers[0].pid, first.workers[1].pid);

    // Of the two that are missing now, the nodes have room for one.
    user.call("cluster up --slurm --dir c --workers 3 --threads 3").exits(0);
    let status = || user.call("cluster status --dir c").exits(0).stdout;
    wait_for("a worker", || status().contains("2 workers with 6 cores").then_some(()));
    assert!(status().contains("Slurm: 1 pending, 2 running"), "{}", status());

    user.call("cluster down --dir c").exits(0);
    assert_eq!(user.slurm.ask("squeue -h"), "");
    assert!(first.workers.iter().all(|worker| has_ended(worker.pid)));
}

#[test]
fn workers_reach_servers_elsewhere_over_tls_and_one_that_is_refused_is_not_requeued() {
    let Some(user) = User::new() else { return };
    user.call(&format!("cluster setup --servers {} --dir c", own_addresses()[0])).exits(0);
    let _server = user.test_dir.start("cluster server c/server-1.toml --dir elsewhere");
    user.call("cluster up --slurm --dir c").exits(0);
    user.call(&format!("run scenario.toml {THERE}")).exits(0);
    assert!(user.status_after(&[0]).servers[0].url.starts_with("https://"));
    assert!(!user.test_dir.path("c/server-1").exists());
    user.call("cluster down --dir c").exits(0);

    let file = std::fs::read_to_string(user.test_dir.path("c/cluster.toml")).unwrap();
    user.test_dir.write("c/cluster.toml", file.replace("token = \"", "token = \"wrong"));
    user.call("cluster up --slurm --dir c").exits(0);
    wait_for("the queue to empty", || user.slurm.ask("squeue -h").is_empty().then_some(()));
    let log = std::fs::read_to_string(user.test_dir.path("c/slurm/1.log")).unwrap();
    assert!(log.contains("it is not requeued"), "{log}");
}

#[test]
fn root_cancels_the_tasks_of_the_folders_owner() {
    const NOBODY: u32 = 65534;
    let Some(user) = User::new() else { return };
    user.call(&format!("{UP} --workers 1 --sbatch=--hold")).exits(0);
    let name = user.slurm.ask("squeue -h -o %j");
    user.slurm.ask(&format!(
        "sbatch --uid={NOBODY} --hold --array=2 --output=/dev/null --wrap=true -J {}",
        name.trim()
    ));
    assert_eq!(user.slurm.ask("squeue -h").lines().count(), 2);
    std::os::unix::fs::chown(user.test_dir.path("c/slurm"), Some(NOBODY), None).unwrap();
    user.call("cluster down --dir c").exits(0);
    assert_eq!(user.slurm.ask("squeue -h"), "");
}
