//! One run on several workers, and runs that go on from a checkpoint on the servers.

use std::fs;
use std::path::PathBuf;

use fabric_cluster::{Cause, State};
use rustix::process::Signal;

use super::scheduling::causes;
use super::{Cluster, SERVERS, reasons, signal};
use crate::harness::{RunFolder, Running, names_in, wait_for};
use crate::random_scenario;

/// Busy for a hundred of the conductor's stops.
pub(super) const BUSY: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 4, leaves = 3, spines = 2 }
background = [{ hosts = "all", bytes = "40kB", load = 0.3, duration = "10ms" }]
"#;

/// `BUSY` under way on a cluster of three workers. It takes a checkpoint at every stop, and so goes
/// no faster than the servers keep them.
struct UnderWay {
    command: Running,
    leader: u32,
    others: Vec<u32>,
}

impl Cluster {
    fn begin_busy_run(&self, flags: &str) -> UnderWay {
        self.test_dir.write("scenario.toml", BUSY);
        // The run is short, so as little as possible is asked once it has begun.
        let (workers, before) = (self.status().workers, self.checkpoint_lists());
        let command =
            self.start(&format!("run scenario.toml --out o --checkpoint-every 0s {flags}"));
        let run = self.run_where("an attempt", |run| !run.attempts.is_empty());
        let (leader, others): (Vec<_>, Vec<_>) =
            workers.into_iter().partition(|it| it.name == run.attempts[0].worker);
        self.wait_for_a_checkpoint_since(&before);
        UnderWay {
            command,
            leader: leader[0].pid,
            others: others.iter().map(|it| it.pid).collect(),
        }
    }

    /// The folders of checkpoints, on all servers.
    fn checkpoint_folders(&self) -> Vec<PathBuf> {
        let folders = SERVERS.iter().flat_map(|server| {
            let pending = self.test_dir.path(&format!("c/{server}/pending"));
            names_in(&pending).into_iter().map(move |run| pending.join(run).join("checkpoints"))
        });
        folders.collect()
    }

    fn checkpoint_lists(&self) -> Vec<Vec<u8>> {
        let folders = self.checkpoint_folders().into_iter();
        folders.filter_map(|folder| fs::read(folder.join("latest")).ok()).collect()
    }

    fn wait_for_a_checkpoint(&self) {
        self.wait_for_a_checkpoint_since(&self.checkpoint_lists());
    }

    /// Waits until two servers have one that they did not have `before`.
    fn wait_for_a_checkpoint_since(&self, before: &[Vec<u8>]) {
        let news = || self.checkpoint_lists().iter().filter(|list| !before.contains(list)).count();
        wait_for("a checkpoint", || (news() >= 2).then_some(()));
    }

    fn assert_same_as_on_one_thread(&self, scheme: &str, seed: u64) -> RunFolder<'_> {
        self.test_dir.call(&format!("run scenario.toml --scheme {scheme} --threads 1 --out alone"));
        let [run, alone] = ["o", "alone"].map(|out| self.test_dir.run_folder(out, scheme, seed));
        assert_eq!(run.digest(), alone.digest());
        alone.tables().iter().for_each(|table| assert!(run.export(table) == alone.export(table)));
        run
    }

    #[track_caller]
    fn assert_resumed(&self, under_way: UnderWay, placement: &str) {
        under_way.command.wait().exits(0);
        let summary = self.assert_same_as_on_one_thread("dcqcn", 1).summary();
        assert!(summary["resumed_from_ns"].is_u64(), "{:?}", reasons(&self.runs()[0]));
        assert_eq!(summary["placement"], placement, "{:?}", reasons(&self.runs()[0]));
        wait_for("the checkpoints to go", || self.checkpoint_folders().is_empty().then_some(()));
    }
}

/// The processes that do a worker's runs.
fn children(worker: u32) -> Vec<u32> {
    let is_child = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{worker}\n")) && !status.contains("\nState:\tZ")
    };
    let pids = names_in("/proc".as_ref()).into_iter().filter_map(|name| name.parse().ok());
    pids.filter(is_child).collect()
}

/// To the others, this is a machine that has lost its power or its network.
struct Silenced(Vec<u32>);

impl Silenced {
    fn machine_of(worker: u32) -> Self {
        let all = Vec::from_iter(children(worker).into_iter().chain([worker]));
        all.iter().for_each(|&pid| signal(pid, Signal::STOP));
        Self(all)
    }
}

impl Drop for Silenced {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| signal(pid, Signal::KILL));
    }
}

#[test]
fn random_scenarios_with_faults_give_the_same_records_on_several_workers() {
    let cluster = Cluster::with_workers(4);
    for seed in random_scenario::seeds("SPLIT_SEEDS", 0..4) {
        println!("SPLIT_SEEDS={seed}..{}", seed + 1);
        let (_, scheme) = random_scenario::write_with_faults(&cluster.test_dir, seed);
        // Workers meet for every window, and a node that pauses for ever fills very many of them.
        let scenario = fs::read_to_string(cluster.test_dir.path("scenario.toml")).unwrap();
        cluster
            .test_dir
            .write("scenario.toml", scenario.replace("after = '400ms'", "after = '5ms'"));
        let workers = 2 + seed % 3;

        cluster.call(&format!("run scenario.toml --scheme {scheme} --out o --processes {workers}"));

        let run = cluster.assert_same_as_on_one_thread(scheme, seed + 1);
        assert_eq!(run.summary()["placement"], format!("{workers} workers"));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn workers_that_lack_threads_do_not_fail_a_split_run_that_another_can_do() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let worker = &format!("cluster worker --threads 1 --scratch c {}", super::THERE);
    let with_room_for =
        |threads| cluster.test_dir.start_under(&crate::harness::with_room_for(threads), worker);
    let command = cluster.start("run scenario.toml --scheme hpcc --processes 3 --out o");
    let _leader = with_room_for(2);
    let run = cluster.run_where("a failure", |run| reasons(run).iter().any(|it| !it.is_empty()));
    assert!(reasons(&run)[0].contains("cannot start a thread"), "{:?}", reasons(&run));

    let _others = [with_room_for(3), cluster.test_dir.start(worker)];
    command.wait().exits(0);
    cluster.assert_same_as_on_one_thread("hpcc", 1);
}

#[test]
#[cfg(target_os = "linux")]
fn a_worker_needs_no_threads_for_followers_that_the_cluster_does_not_have() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let worker = &format!("cluster worker --threads 1 --scratch c {}", super::THERE);
    let _worker = cluster.test_dir.start_under(&crate::harness::with_room_for(16), worker);
    let command = cluster.start("run scenario.toml --scheme hpcc --processes 64 --out o");
    let has_failed = |run: &fabric_cluster::RunRecord| reasons(run).iter().any(|it| !it.is_empty());
    let run = cluster.run_where("an end", |run| run.result.is_some() || has_failed(run));
    assert!(!has_failed(&run), "{:?}", reasons(&run));
    command.wait().exits(0);
    cluster.assert_same_as_on_one_thread("hpcc", 1);
}

#[test]
fn split_runs_that_each_want_every_worker_take_turns_with_each_other_and_with_whole_runs() {
    let cluster = Cluster::with_workers(3);
    let commands = [
        "--out a --seeds 2 --processes 3",
        "--out b --seed 11 --seeds 2 --processes 8",
        "--out c-whole --seed 21 --seeds 10",
    ];

    let commands = commands.map(|flags| cluster.start(&format!("run scenario.toml {flags}")));

    commands.into_iter().for_each(|command| _ = command.wait().exits(0));
    for (out, seed) in [("a", 1), ("a", 2), ("b", 11), ("b", 12)] {
        for scheme in ["dcqcn", "hpcc"] {
            let summary = cluster.test_dir.run_folder(out, scheme, seed).summary();
            assert_eq!(summary["placement"], "3 workers");
        }
    }
}

#[test]
fn a_split_run_that_is_on_every_worker_does_not_stop_other_runs() {
    let cluster = Cluster::with_workers(2);
    let _endless = cluster.begin_busy_run("--processes 2 --set background.duration=1000s");

    cluster.call("run scenario.toml --seeds 3 --out whole").exits(0);

    let split = cluster.run_where("the split run", |run| run.state.is_pending());
    assert_eq!(reasons(&split), [""], "its first attempt goes on");
}

#[test]
fn a_split_run_goes_on_without_a_follower_that_is_killed() {
    let cluster = Cluster::with_workers(3);
    let run = cluster.begin_busy_run("--processes 3");
    signal(run.others[0], Signal::KILL);
    cluster.assert_resumed(run, "2 workers");
}

#[test]
fn a_follower_that_is_told_to_stop_has_its_leader_hand_the_run_on() {
    let cluster = Cluster::with_workers(2);
    cluster.test_dir.write("scenario.toml", BUSY.replace("10ms", "1000s"));
    let _command = cluster.start("run scenario.toml --out o --checkpoint-every 1h --processes 2");
    let leader = wait_for("its leader to simulate", || {
        cluster.status().workers.into_iter().find(|it| !it.so_far.is_empty())
    });
    let follower = cluster.status().workers.into_iter().find(|it| it.pid != leader.pid).unwrap();
    signal(follower.pid, Signal::TERM);

    let run = cluster.run_where("the attempt's end", |run| !causes(run).is_empty());
    assert_eq!(causes(&run), [Cause::Released], "{:?}", reasons(&run));
    assert!(cluster.checkpoint_folders().iter().any(|it| it.join("latest").exists()));
}

#[test]
fn split_runs_that_fill_every_worker_keep_no_other_owners_run_from_starting() {
    let cluster = Cluster::with_workers(2);
    cluster.test_dir.write("endless.toml", BUSY.replace("10ms", "1000s"));
    let _ann = cluster.start_as("ann", "run endless.toml --seeds 3 --processes 2 --out ann");
    let running = || cluster.runs().iter().filter(|it| it.state == State::Running).count();
    wait_for("two of them", || (running() == 2).then_some(()));

    for (processes, seed) in [("", 1), ("--processes 2", 2)] {
        let run = format!("run scenario.toml --scheme hpcc --seed {seed} {processes} --out {seed}");
        cluster.start_as("bob", &run).wait().exits(0);
    }
    assert_eq!(running(), 2);
}

#[test]
fn a_split_run_goes_on_without_a_follower_that_falls_silent() {
    let cluster = Cluster::with_workers(3);
    let run = cluster.begin_busy_run("--processes 3");
    let _follower = Silenced::machine_of(run.others[1]);
    cluster.assert_resumed(run, "2 workers");
}

#[test]
fn a_split_run_goes_on_without_its_leader_and_one_of_the_servers_that_had_its_checkpoints() {
    let cluster = Cluster::with_workers(3);
    let run = cluster.begin_busy_run("--processes 3");
    let _leader = Silenced::machine_of(run.leader);
    let has_one = |server: &&str| cluster.test_dir.path(&format!("c/{server}/pending")).exists();
    let server = SERVERS.into_iter().find(has_one).unwrap();
    cluster.kill_server(server);
    fs::remove_dir_all(cluster.test_dir.path(&format!("c/{server}/pending"))).unwrap();
    cluster.assert_resumed(run, "2 workers");
}

#[test]
fn a_leader_whose_lease_has_run_out_cannot_keep_its_followers() {
    let cluster = Cluster::with_workers(3);
    let run = cluster.begin_busy_run("--processes 3 --set background.duration=1000s");
    let followers = Vec::from_iter(run.others.iter().flat_map(|&worker| children(worker)));

    // Only the worker is stopped. The process that does its run goes on.
    signal(run.leader, Signal::STOP);
    let _leader = Silenced(vec![run.leader]);

    cluster.run_where("another attempt", |run| run.attempts.len() == 2);
    cluster.wait_for_a_checkpoint();
    let now = Vec::from_iter(run.others.iter().flat_map(|&worker| children(worker)));
    assert!(followers.len() == 2 && !now.iter().any(|pid| followers.contains(pid)));
}

#[test]
fn a_whole_run_goes_on_from_its_checkpoint_even_if_one_copy_is_damaged() {
    let cluster = Cluster::with_workers(1);
    let run = cluster.begin_busy_run("");
    signal(run.leader, Signal::KILL);
    cluster.run_where("the loss", |run| run.attempts[0].ending.is_some());
    let folder = cluster.checkpoint_folders().remove(0);
    for blob in names_in(&folder).iter().filter(|name| *name != "latest") {
        fs::write(folder.join(blob), "damaged").unwrap();
    }
    cluster.up(1);
    cluster.assert_resumed(run, "1 thread");
}

#[test]
fn a_run_goes_on_from_its_checkpoint_although_the_ledger_that_had_its_attempt_is_lost() {
    let cluster = Cluster::with_workers(3);
    let under_way = cluster.begin_busy_run("");
    signal(under_way.leader, Signal::KILL);
    cluster.kill_all_servers();
    cluster.up(3);
    cluster.assert_resumed(under_way, "1 thread");
}
