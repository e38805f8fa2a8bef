//! Runs that are handed on from one worker to another.

use fabric_cluster::api::{
    AwaitHeirs, Claim, GetStatus, Heartbeat, Join, WorkerPace, WorkerStatus,
};
use fabric_cluster::{AttemptId, Cause, RunRecord, State};
use fabric_study::BUILD;
use rustix::process::Signal;

use super::scheduling::{causes, wait_for_workers};
use super::servers::kill;
use super::upgrades::WORKER;
use super::workers::child_of;
use super::{Cluster, ENDLESS, THERE, reasons, signal, windows};
use crate::harness::{Running, wait_for};

/// It takes some seconds, and its progress is even.
const LONG: &str = r#"schemes = ["dcqcn"]
topology = { kind = "star", hosts = 9 }
reads = [{ servers = 8, clients = 1, count = 1500, within = "8s", bytes = "4MB" }]
"#;

impl Cluster {
    pub(super) fn start_as(&self, owner: &str, args: &str) -> Running {
        let wrapper = format!("env FABRIC_BENCH_USER={owner}");
        self.test_dir.start_under(&wrapper, &format!("{args} {THERE}"))
    }

    fn start_slurms_script(&self) -> Running {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../cluster/src/slurm/worker.sh");
        // The function stands in for Slurm's command, and says that the task has been cancelled.
        self.test_dir
            .write("task.sh", format!("squeue() {{ :; }}\nexport TMPDIR=$PWD\n. {script}\n"));
        self.test_dir.start_under("sh task.sh", "c/cluster.toml")
    }

    fn workers(&self) -> Vec<WorkerStatus> {
        self.remote.call(&GetStatus {}).unwrap().workers
    }

    fn wait_for_progress(&self) {
        wait_for("progress", || self.workers().into_iter().find(|it| !it.progress.is_empty()));
    }

    /// However fast this machine is, the run of the only `worker` lasts until it has been measured.
    fn slow_down_until_measured(&self, worker: &Running) {
        self.slow_down_until(worker, |status| {
            status.pace.runs.iter().any(|it| it.work_left.is_some())
        });
    }

    /// Holds back the run of the only `worker` until its status `is_so`, and returns the run's process.
    fn slow_down_until(&self, worker: &Running, is_so: impl Fn(&WorkerStatus) -> bool) -> u32 {
        self.run_where("its attempt", |run| run.state == State::Running);
        let process = wait_for("its process", || child_of(worker.child.id()));
        let look = || {
            signal(process, Signal::STOP);
            std::thread::sleep(std::time::Duration::from_millis(100));
            let workers = self.workers();
            signal(process, Signal::CONT);
            std::thread::sleep(std::time::Duration::from_millis(50));
            is_so(&workers[0]).then_some(process)
        };
        wait_for("its worker's report", look)
    }

    /// Checks that the run of `long.toml` in `there` went on from a checkpoint, and gave what one machine gives.
    fn assert_resumed_with_the_same_result(&self) {
        self.test_dir.call("run long.toml --threads 1 --out here").exits(0);
        let [here, there] = ["here", "there"].map(|out| self.test_dir.run_folder(out, "dcqcn", 1));
        there.assert_same_result_as(&here);
        assert!(there.summary()["resumed_from_ns"].as_u64() > Some(0));
    }

    /// The test becomes a worker that claims to be very fast, and so the heir of a run.
    fn become_an_heir(&self) -> AttemptId {
        let pace = WorkerPace { speed: 1000.0, runs: Vec::new() };
        let status = WorkerStatus { threads: 1, pace: pace.clone(), ..WorkerStatus::default() };
        let worker = self.remote.call(&Join { build: BUILD.into(), status }).unwrap();
        let mut claims = 0..;
        wait_for("a run to move", || {
            let (claim, attempts, lenders, pace) = (claims.next()?, vec![], vec![], pace.clone());
            let beat = Heartbeat {
                worker,
                so_far: Vec::new(),
                attempts,
                next_claim: claim,
                lenders,
                trouble: None,
                pace,
            };
            self.remote.call(&beat).unwrap();
            let claim = Claim { build: BUILD.into(), worker, claim, room: Default::default() };
            Some(self.remote.call(&claim).unwrap()?.attempt)
        })
    }
}

fn with_a_long_scenario() -> Cluster {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("long.toml", LONG);
    cluster
}

fn under_way(run: &RunRecord) -> usize {
    run.attempts.iter().filter(|it| it.ending.is_none()).count()
}

#[test]
fn a_worker_that_is_told_to_stop_stores_a_checkpoint_even_if_its_runs_get_the_signal_too() {
    for (how, signals_all) in [(Signal::TERM, false), (Signal::TERM, true), (Signal::USR1, true)] {
        let cluster = with_a_long_scenario();
        let first = cluster.start(WORKER);
        let run = cluster.start("run long.toml --checkpoint-every 1h --out there");
        cluster.wait_for_progress();
        let process = child_of(first.child.id()).filter(|_| signals_all);
        [first.child.id()].into_iter().chain(process).for_each(|pid| signal(pid, how));
        first.wait().exits(0);

        let _second = cluster.start(WORKER);
        run.wait().exits(0);
        assert_eq!(causes(&cluster.runs()[0]), [Cause::Released, Cause::Committed]);
        cluster.assert_resumed_with_the_same_result();
    }
}

/// Slurm signals the task's script, and when it preempts the task, the worker as well.
#[test]
fn a_worker_under_slurms_script_stores_a_checkpoint_however_often_it_is_signalled() {
    let cluster = with_a_long_scenario();
    let task = cluster.start_slurms_script();
    let run = cluster.start("run long.toml --checkpoint-every 1h --out there");
    cluster.wait_for_progress();
    let worker = cluster.workers()[0].pid;
    let process = child_of(worker).unwrap();
    signal(process, Signal::STOP);
    for (pid, how) in
        [(worker, Signal::TERM), (task.child.id(), Signal::TERM), (process, Signal::CONT)]
    {
        std::thread::sleep(std::time::Duration::from_millis(300));
        signal(pid, how);
    }
    task.wait().exits(0);

    let _second = cluster.start(WORKER);
    run.wait().exits(0);
    cluster.assert_resumed_with_the_same_result();
}

#[test]
fn a_worker_under_slurms_script_ends_within_its_notice_although_no_server_takes_its_result() {
    let cluster = with_a_long_scenario();
    let command = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    drop(command);
    cluster.kill_server("server-1");
    let settings = std::fs::read_to_string(cluster.test_dir.path("c/server-1.toml")).unwrap();
    cluster.test_dir.write("c/server-1.toml", format!("keep_free_mb = 1000000000\n{settings}"));
    cluster.up(0);
    let task = cluster.start_slurms_script();
    wait_for("a result", || task.complained().contains("still trying").then_some(()));

    signal(task.child.id(), Signal::USR1);
    task.wait().exits(0).complains("its notice has run out");
    assert_eq!(causes(&cluster.runs()[0]), [Cause::Released]);
}

#[test]
fn a_run_whose_heir_is_lost_in_the_middle_of_a_move_goes_on_from_where_it_was_handed_on() {
    let cluster = with_a_long_scenario();
    let first = cluster.start(WORKER);
    let run = cluster.start("run long.toml --checkpoint-every 1h --out there");
    cluster.slow_down_until_measured(&first);
    let heir = cluster.become_an_heir();

    run.wait().exits(0);
    let record = cluster.runs().remove(0);
    assert_eq!(record.attempts[1].id, heir);
    assert_eq!(causes(&record), [Cause::Released, Cause::Lost, Cause::Committed]);
    assert!(reasons(&record)[0].contains("handed on"), "{:?}", reasons(&record));
    cluster.assert_resumed_with_the_same_result();
    let (worker, except, kept) = (record.attempts[0].id.worker, Vec::new(), Vec::new());
    let asked = AwaitHeirs { worker, except, kept };
    assert_eq!(cluster.remote.call(&asked).unwrap(), []);
}

#[test]
fn a_run_whose_checkpoint_finds_no_room_is_not_handed_on_and_keeps_its_work() {
    let cluster = with_a_long_scenario();
    let Some(server) = cluster.move_server_1_to_disk("size=40m") else { return };
    cluster.begin_again();
    cluster.wait_for_servers(1);
    let first = cluster.start(WORKER);
    let run = cluster.start("run long.toml --checkpoint-every 1h --out there");
    cluster.slow_down_until_measured(&first);
    // It leaves less than the tenth that a server keeps free.
    let ballast = format!("/proc/{}/cwd/disk/ballast", server.child.id());
    std::fs::write(&ballast, vec![0; 37 << 20]).unwrap();
    let AttemptId { worker, .. } = cluster.become_an_heir();

    wait_for("the run to stay", || first.complained().contains("stays").then_some(()));
    let (attempts, so_far, lenders, pace, trouble) = Default::default();
    let beat = Heartbeat { worker, attempts, so_far, next_claim: 0, lenders, trouble, pace };
    wait_for("the heir's release", || {
        cluster.remote.call(&beat).unwrap();
        cluster.runs()[0].attempts[1].ending.clone()
    });
    std::fs::remove_file(ballast).unwrap();
    run.wait().exits(0);
    assert_eq!(causes(&cluster.runs()[0]), [Cause::Committed, Cause::Released]);
    cluster.assert_resumed_with_the_same_result();
}

#[test]
fn a_run_without_checkpoints_begins_again_on_a_worker_that_is_much_faster() {
    let cluster = with_a_long_scenario();
    let first = cluster.start(WORKER);
    let run = cluster.start("run long.toml --checkpoint-every never --out there");
    cluster.slow_down_until_measured(&first);
    cluster.become_an_heir();

    run.wait().exits(0);
    assert_eq!(causes(&cluster.runs()[0]), [Cause::Released, Cause::Lost, Cause::Committed]);
    cluster.test_dir.call("run long.toml --threads 1 --out here").exits(0);
    let [here, there] = ["here", "there"].map(|out| cluster.test_dir.run_folder(out, "dcqcn", 1));
    there.assert_same_result_as(&here);
}

#[test]
fn a_run_whose_process_hangs_is_taken_over_by_an_idle_worker() {
    let cluster = with_a_long_scenario();
    let first = cluster.start(WORKER);
    let run = cluster.start("run long.toml --checkpoint-every 100ms --out there");
    cluster.wait_for_progress();
    signal(child_of(first.child.id()).unwrap(), Signal::STOP);

    let _second = cluster.start(WORKER);
    run.wait().exits(0);
    assert_eq!(causes(&cluster.runs()[0])[0], Cause::Released);
    cluster.assert_resumed_with_the_same_result();
}

#[test]
fn a_run_without_checkpoints_whose_process_hangs_begins_again_on_an_idle_worker() {
    let cluster = with_a_long_scenario();
    let first = cluster.start(WORKER);
    let run = cluster.start("run long.toml --checkpoint-every never --out there");
    cluster.wait_for_progress();
    signal(child_of(first.child.id()).unwrap(), Signal::STOP);

    let _second = cluster.start(WORKER);
    run.wait().exits(0);
    assert_eq!(causes(&cluster.runs()[0]), [Cause::Released, Cause::Committed]);
}

#[test]
fn owners_take_turns_at_one_core_and_a_short_run_gets_in_between() {
    let cluster = with_a_long_scenario();
    let _worker = cluster.start(WORKER);
    let ann = cluster.start_as("ann", "run long.toml --checkpoint-every 1h --out there");
    cluster.wait_for_progress();
    let _bob = cluster.start_as("bob", &format!("sweep scenario.toml {ENDLESS} --out bob"));
    let is_handed_on = |run: &RunRecord| causes(run).contains(&Cause::Released);
    let _dee = cluster.start_as("dee", &format!("run scenario.toml --seed 7 {ENDLESS} --out dee"));
    cluster.run_where("Ann's turn to end", |run| run.owner == "ann" && is_handed_on(run));

    cluster.start_as("cy", "run scenario.toml --out cy").wait().exits(0);
    ann.wait().exits(0);
    cluster.run_where("Bob's turn", |run| run.owner == "bob" && !run.attempts.is_empty());
    cluster.assert_resumed_with_the_same_result();
}

#[test]
fn a_sampled_run_that_takes_turns_with_another_owner_ends_with_the_result_of_one_machine() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("sampled.toml", windows::SCENARIO);
    let worker = cluster.start(WORKER);
    let began = std::time::Instant::now();
    let ann = cluster.start_as("ann", &format!("{} --out there", windows::RUN));
    // However fast this machine is, the run lasts until its turn is over.
    let process = cluster.slow_down_until(&worker, |status| !status.progress.is_empty());
    signal(process, Signal::STOP);
    let started_within = began.elapsed();
    let _bob = cluster.start_as("bob", &format!("sweep scenario.toml {ENDLESS} --out bob"));
    cluster.run_where("Bob's turn", |run| run.owner == "bob" && !run.attempts.is_empty());
    // A lender first runs for four times as long as it took to start, which is long on a busy machine.
    std::thread::sleep((5 * started_within).saturating_sub(began.elapsed()));
    signal(process, Signal::CONT);

    cluster.test_dir.call(&format!("{} --threads 1 --out here", windows::RUN)).exits(0);
    ann.wait().exits(0);
    let run = cluster.run_where("Ann's run", |run| run.owner == "ann");
    assert!(reasons(&run)[0].contains("another run's turn"), "{:?}", reasons(&run));
    let [here, there] =
        ["here", "there"].map(|out| cluster.test_dir.run_folder(out, "dcqcn", 1).summary());
    assert_eq!((&here["digest"], &here["sampling"]), (&there["digest"], &there["sampling"]));
}

#[test]
fn two_outages_of_three_workers_leave_a_run_queued() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let _run =
        cluster.start(&format!("run scenario.toml --scheme hpcc {ENDLESS} --checkpoint-every 1h"));
    for outage in 1..=2 {
        let workers = [1, 2, 3].map(|it| cluster.start(&format!("{WORKER} --machine m{it}")));
        wait_for_workers(&cluster, 3);
        wait_for("a pace", || {
            cluster.workers().iter().find_map(|it| it.pace.runs.first()?.work_left)
        });
        cluster.run_where("one attempt", |run| under_way(run) == 1);
        workers.into_iter().for_each(kill);
        wait_for_workers(&cluster, 0);
        let run = cluster.run_where("its loss", |run| under_way(run) == 0);
        let losses = causes(&run).into_iter().filter(|&it| it == Cause::Lost).count();
        assert_eq!(run.state, State::Queued);
        assert!((outage..=2 * outage).contains(&losses), "{:?}", reasons(&run));
    }
}

#[test]
fn cores_that_a_split_run_cannot_use_take_other_runs_while_it_gathers_its_workers() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let _worker = cluster.start("cluster worker --threads 2 --scratch c");
    // The leader waits for this worker, which never asks for work.
    let worker = cluster.join(BUILD).unwrap();
    let (attempts, lenders, pace) = Default::default();
    let beat = Heartbeat {
        worker,
        so_far: Vec::new(),
        attempts,
        next_claim: 0,
        lenders,
        trouble: None,
        pace,
    };
    wait_for_workers(&cluster, 2);
    let _split = cluster.start_as("ann", "run scenario.toml --processes 2 --out split");
    cluster.run_where("its attempt", |run| run.state == State::Running);

    let mut small = cluster.start_as("bob", "run scenario.toml --seed 2 --out small");
    wait_for("the small run", || {
        cluster.remote.call(&beat).ok().and(small.child.try_wait().unwrap())
    });
    assert!(cluster.runs().iter().all(|run| run.state.is_pending() == (run.owner == "ann")));
}
