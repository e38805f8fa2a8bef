//! Real processes are started, stopped and killed. That may cost time, and never the answer.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::{Pid, Signal, getpgid, kill_process};

use crate::harness::{INCAST, RunFolder, Running, TestDir, latency_ns, names_in, signal, wait_for};

/// Eight hosts, two leaves and two spines, busy for thousands of windows.
const BUSY: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 4, leaves = 2, spines = 2 }
background = [{ hosts = "all", bytes = "100kB", load = 0.5, duration = "5ms" }]
"#;
const NODES: usize = 12;
const HOST: usize = 0;
const LEAF: usize = 9;
/// The one that talks to the command itself.
const SPINE: usize = 11;
const ENDLESS: &str = "--set background.duration=1000s";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Process(i32);

impl Process {
    fn signal(self, which: Signal) {
        signal(self.0 as u32, which);
    }

    fn status(self, field: &str) -> Option<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).ok()?;
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
        Some(value?.trim().to_owned())
    }

    fn is_alive(self) -> bool {
        self.status("State").is_some_and(|state| !state.starts_with(['Z', 'X']))
    }

    /// Returns `None` if the process has ended, as the other `try_` methods do.
    fn try_signal(self, which: Signal) -> Option<()> {
        self.is_alive().then(|| kill_process(Pid::from_raw(self.0)?, which).ok())?
    }

    fn try_wait_for(self, what: &str, is_met: impl Fn() -> bool) -> Option<()> {
        wait_for(what, || if self.is_alive() { is_met().then_some(Some(())) } else { Some(None) })
    }

    fn try_stop(self) -> Option<()> {
        self.try_signal(Signal::STOP)?;
        let is_stopped = || self.status("State").is_some_and(|state| state.starts_with('T'));
        self.try_wait_for("a process to stop", is_stopped)
    }

    /// A worker sleeps once or more in each window.
    fn try_wait_until_under_load(self) -> Option<Self> {
        let sleeps = || self.status("voluntary_ctxt_switches")?.parse::<u32>().ok();
        let before = sleeps()?;
        self.try_wait_for("traffic", || sleeps() > Some(before + 200)).map(|()| self)
    }

    fn stop(self) {
        self.try_stop().expect("the process is alive");
    }

    fn wait_until_under_load(self) {
        self.try_wait_until_under_load().expect("the process is alive");
    }
}

/// `BUSY`, under way with a process for each node.
struct Launch<'a> {
    command: Running,
    run: RunFolder<'a>,
}

impl<'a> Launch<'a> {
    fn new(test_dir: &'a TestDir, flags: &str) -> Self {
        let command =
            test_dir.start(&format!("run scenario.toml --processes per-node --out o {flags}"));
        Self { command, run: test_dir.run_folder("o", "dcqcn", 1) }
    }

    /// Launches `BUSY`, and has `strike` make a fault in it. If this thread was held up until the
    /// workers had ended, `strike` returns `None`, and it all begins again.
    fn with_fault(test_dir: &'a TestDir, strike: impl Fn(&Self) -> Option<()>) -> Self {
        wait_for("a fault in a run that is under way", || {
            let launch = Self::new(test_dir, "");
            if strike(&launch).is_some() {
                return Some(launch);
            }
            assert_undisturbed(test_dir, &launch.exits(0), 1);
            for out in ["o", "calm"] {
                fs::remove_dir_all(test_dir.path(out)).unwrap();
            }
            None
        })
    }

    fn parent(&self) -> Process {
        Process(self.command.child.id() as i32)
    }

    fn pid_of(&self, node: usize) -> Option<Process> {
        let pid = fs::read_to_string(self.run.path(&format!("processes/{node}/pid"))).ok()?;
        Some(Process(pid.strip_suffix('\n')?.parse().unwrap()))
    }

    /// Waits for the process of `node`, if need be for one that replaces `dead`.
    fn worker(&self, node: usize, dead: Option<Process>) -> Process {
        wait_for("a worker to start", || self.pid_of(node).filter(|&new| Some(new) != dead))
    }

    /// Returns `None` if the run has ended.
    fn try_worker(&self, node: usize) -> Option<Process> {
        self.parent().try_wait_for("a worker to start", || self.pid_of(node).is_some())?;
        self.pid_of(node)
    }

    fn try_busy_worker(&self, node: usize) -> Option<Process> {
        self.try_worker(node)?.try_wait_until_under_load()
    }

    fn busy_worker(&self, node: usize) -> Process {
        self.try_busy_worker(node).expect("the run is under way")
    }

    /// Waits for an orderly end, by which time every worker must be gone.
    #[track_caller]
    fn exits(self, code: i32) -> RunFolder<'a> {
        self.command.wait().exits(code);
        assert_eq!(workers_of(&self.run), BTreeSet::new());
        self.run
    }

    fn kill_and_wait_for_the_workers_to_follow(self) -> RunFolder<'a> {
        self.parent().signal(Signal::KILL);
        assert_eq!(self.command.wait().code, None);
        wait_for("every worker to end", || workers_of(&self.run).is_empty().then_some(()));
        self.run
    }
}

/// Every live process that works in the run's test folder, whether or not a `pid` file admits to it.
fn workers_of(run: &RunFolder<'_>) -> BTreeSet<Process> {
    let test_dir = run.path("").ancestors().nth(3).unwrap().canonicalize().unwrap();
    let is_here = |pid: &i32| {
        fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd.starts_with(&test_dir))
    };
    let pids = names_in("/proc".as_ref()).into_iter().filter_map(|name| name.parse().ok());
    pids.filter(is_here).map(Process).collect()
}

#[track_caller]
fn assert_undisturbed(test_dir: &TestDir, run: &RunFolder<'_>, attempts: u32) {
    test_dir.call("run scenario.toml --threads 1 --out calm").exits(0);
    run.assert_same_result_as(&test_dir.run_folder("calm", "dcqcn", 1));
    assert_eq!(run.summary()["attempts"], attempts);
}

#[track_caller]
fn assert_incomplete(run: &RunFolder<'_>, reason: &str) {
    let summary = run.summary();
    assert_eq!([&summary["status"], &summary["reason"]], ["incomplete", reason]);
    assert!(summary["digest"].is_null());
}

#[test]
fn each_node_gets_a_process_and_a_folder_and_ctrl_c_ends_them_all() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::new(&test_dir, ENDLESS);
    launch.busy_worker(SPINE);

    let mut expected = BTreeSet::from([launch.parent()]);
    for node in 0..NODES {
        let (worker, folder) = (launch.worker(node, None), format!("processes/{node}"));
        let folder = launch.run.path(&folder).canonicalize().unwrap();
        worker.wait_until_under_load();
        assert_eq!(fs::read_link(format!("/proc/{}/cwd", worker.0)).unwrap(), folder);
        assert_eq!(fs::read_to_string(folder.join("nodes")).unwrap(), format!("{node}\n"));
        expected.insert(worker);
    }
    assert_eq!(workers_of(&launch.run), expected);

    launch.parent().signal(Signal::INT);
    let run = launch.exits(3);
    assert_incomplete(&run, "interrupted");
}

#[test]
fn ctrl_c_and_sigterm_do_not_wait_for_a_stopped_worker() {
    for signal in [Signal::INT, Signal::TERM] {
        let test_dir = TestDir::with_scenario(BUSY);
        let launch = Launch::new(&test_dir, ENDLESS);
        launch.busy_worker(LEAF).stop();
        launch.parent().signal(signal);
        assert_incomplete(&launch.exits(3), "interrupted");
    }
}

#[test]
fn ctrl_c_on_threads_keeps_the_tables_and_starts_no_further_run() {
    let test_dir = TestDir::with_scenario(BUSY);
    let command =
        test_dir.start(&format!("run scenario.toml --seeds 2 --threads 1 --out o {ENDLESS}"));
    let run = test_dir.run_folder("o", "dcqcn", 1);
    wait_for("the run to begin", || run.path("summary.json").exists().then_some(()));

    Process(command.child.id() as i32).signal(Signal::INT);

    command.wait().exits(3).prints("INCOMPLETE");
    assert_incomplete(&run, "interrupted");
    assert_eq!(run.rows("nodes").len(), NODES);
    assert!(!test_dir.run_folder("o", "dcqcn", 2).path("").exists());
}

#[test]
fn a_killed_parent_takes_its_workers_with_it_even_a_stopped_one() {
    for is_one_stopped in [false, true] {
        let test_dir = TestDir::with_scenario(BUSY);
        let launch = Launch::new(&test_dir, ENDLESS);
        let worker = launch.busy_worker(LEAF);
        if is_one_stopped {
            worker.stop();
        }
        let run = launch.kill_and_wait_for_the_workers_to_follow();
        assert_incomplete(&run, "interrupted");
        test_dir.call(&format!("export {} messages", run.dir)).exits(2);
    }
}

#[test]
fn a_parent_killed_while_it_starts_workers_leaves_none() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::new(&test_dir, &format!("{ENDLESS} --set topology.hosts_per_leaf=100"));
    launch.worker(HOST, None);
    assert_incomplete(&launch.kill_and_wait_for_the_workers_to_follow(), "interrupted");
}

#[test]
fn a_worker_killed_under_load_costs_only_time() {
    for node in [HOST, LEAF, SPINE] {
        let test_dir = TestDir::with_scenario(BUSY);
        let launch =
            Launch::with_fault(&test_dir, |it| it.try_busy_worker(node)?.try_signal(Signal::KILL));
        assert_undisturbed(&test_dir, &launch.exits(0), 2);
    }
}

#[test]
fn a_worker_killed_as_it_starts_costs_only_time() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::with_fault(&test_dir, |it| it.try_worker(LEAF)?.try_signal(Signal::KILL));
    assert_undisturbed(&test_dir, &launch.exits(0), 2);
}

#[test]
fn processes_that_are_stopped_and_continued_change_nothing() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::with_fault(&test_dir, |it| {
        let workers = [it.try_busy_worker(HOST)?, it.try_worker(LEAF)?, it.try_worker(SPINE)?];
        for process in workers.into_iter().chain([it.parent()]) {
            process.try_stop()?;
            // This is the fault's length, which outlasts the parent's one-second checks.
            std::thread::sleep(std::time::Duration::from_millis(1200));
            process.signal(Signal::CONT);
        }
        Some(())
    });
    assert_undisturbed(&test_dir, &launch.exits(0), 1);
}

#[test]
fn without_a_terminal_a_command_is_in_no_process_group_that_can_be_orphaned_under_its_test() {
    let test_dir = TestDir::with_scenario(BUSY);
    let command = test_dir.start(&format!("run scenario.toml --threads 1 --out o {ENDLESS}"));
    let pid = Pid::from_child(&command.child);
    // At a terminal it stays in the tests' own group, so that Ctrl-C reaches it.
    let group = if fs::File::open("/dev/tty").is_ok() { getpgid(None) } else { Ok(pid) };
    assert_eq!(getpgid(Some(pid)), group);
}

#[test]
fn a_worker_that_stays_stopped_is_given_up_on_and_costs_only_time() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::with_fault(&test_dir, |it| it.try_busy_worker(LEAF)?.try_stop());
    assert_undisturbed(&test_dir, &launch.exits(0), 2);
}

#[test]
fn workers_that_keep_being_killed_leave_the_run_incomplete() {
    let test_dir = TestDir::with_scenario(BUSY);
    let launch = Launch::new(&test_dir, ENDLESS);
    let mut dead = None;
    for _ in 0..3 {
        let worker = launch.worker(LEAF, dead);
        worker.wait_until_under_load();
        worker.signal(Signal::KILL);
        dead = Some(worker);
    }

    let run = launch.exits(3);
    assert_incomplete(&run, "process_lost");
    assert_eq!(run.summary()["attempts"], 3);
    assert_eq!(run.summary()["diagnosis"][0], format!("process {LEAF} was ended by signal 9"));
}

#[test]
fn the_path_of_the_results_may_be_longer_than_a_socket_address() {
    let test_dir = TestDir::with_scenario(INCAST);
    let out = vec!["long".repeat(50); 4].join("/");
    test_dir.call(&format!("run scenario.toml --processes per-node --out {out}")).exits(0);
    assert_eq!(test_dir.run_folder(&out, "hpcc", 1).summary()["placement"], "10 processes");
}

#[test]
fn cables_of_no_length_give_the_same_result_and_a_warning() {
    let test_dir = TestDir::with_scenario(BUSY);
    let run = "run scenario.toml --set topology.delay=0ns --set background.duration=20us";
    test_dir.call(&format!("{run} --threads 1 --out one")).exits(0);

    let apart = test_dir.call(&format!("{run} --processes per-node --out apart")).exits(0);
    test_dir
        .run_folder("apart", "dcqcn", 1)
        .assert_same_result_as(&test_dir.run_folder("one", "dcqcn", 1));
    // The latencies of switches and NICs count in the lookahead, so with them it is not short.
    assert_eq!(apart.stderr.contains("warning: a short cable"), latency_ns(1) == 0);
}

#[test]
fn a_node_program_of_another_build_simulates_nothing() {
    use fabric_bench::{Options, Scenario};

    let test_dir = TestDir::new();
    // This stands for another build, by giving the program another id than the launcher gave.
    let script = format!(
        "#!/bin/sh\nexec '{}' $(echo \"$@\" | sed s/{}/0123456789abcdef/)\n",
        env!("CARGO_BIN_EXE_fabric-bench"),
        fabric_study::BUILD
    );
    test_dir.write("text", script);
    // A file that this process had open for writing could be busy, in another test's child.
    let mut install = std::process::Command::new("install");
    assert!(
        install.args(["text", "newer"].map(|it| test_dir.path(it))).status().unwrap().success()
    );
    let options = Options::new().processes("2".parse().unwrap()).out(test_dir.path("o"));
    let scenario: Scenario = crate::harness::INCAST.parse().unwrap();

    scenario.compare(&options.node_program(test_dir.path("newer"))).unwrap_err();

    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert_eq!(run.summary()["status"], "incomplete");
    let log = |index| std::fs::read_to_string(run.path(&format!("processes/{index}/log")));
    assert!((0..2).flat_map(log).any(|text| text.contains("0123456789abcdef")));
}

#[test]
fn a_cancelled_run_waits_for_processes_that_make_progress_and_takes_a_checkpoint() {
    // This stands for a step of 8 s, during which the processes send heartbeats and no reply.
    let script = format!(
        "#!/bin/bash\nwhile [ $SECONDS -lt 8 ]; do printf .; sleep 0.1; done\nexec '{}' \"$@\"\n",
        env!("CARGO_BIN_EXE_fabric-bench"),
    );
    assert!(has_checkpoint_when_cancelled(&script));
}

#[test]
#[cfg(target_os = "linux")]
fn a_silent_process_is_waited_for_if_it_gets_little_cpu_time_but_not_if_it_spins() {
    // This stands for one node's window, which needs under a second of a core but takes 8 s.
    let throttled = format!(
        "#!/usr/bin/env python3
import os, sys, time
for _ in range(32):
    until = time.process_time() + 0.025
    while time.process_time() < until: pass
    time.sleep(0.25)
os.execv({:?}, sys.argv)
",
        env!("CARGO_BIN_EXE_fabric-bench"),
    );
    assert!(has_checkpoint_when_cancelled(&throttled));
    assert!(!has_checkpoint_when_cancelled("#!/bin/bash\nwhile :; do :; done\n"));
}

/// Cancels a run as soon as it has begun, in two processes that `script` starts.
fn has_checkpoint_when_cancelled(script: &str) -> bool {
    use fabric_bench::{CancellationToken, Options, Scenario};

    let test_dir = TestDir::new();
    test_dir.write("text", script);
    let mut install = std::process::Command::new("install");
    assert!(install.args(["text", "slow"].map(|it| test_dir.path(it))).status().unwrap().success());
    let token = CancellationToken::new();
    let options = Options::new().processes("2".parse().unwrap()).out(test_dir.path("o"));
    let options = options.node_program(test_dir.path("slow")).cancellation(&token);
    let options = options.on_progress(move |progress| {
        if progress.run.is_some() {
            token.cancel();
        }
    });

    BUSY.parse::<Scenario>().unwrap().compare(&options).unwrap_err();

    let run = test_dir.run_folder("o", "dcqcn", 1);
    assert_incomplete(&run, "interrupted");
    run.path("checkpoints/latest").exists()
}
