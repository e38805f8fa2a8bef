//! Runs that wait for memory or for a core, and runs that do not wait.

use std::fs;

use fabric_cluster::api::{Claim, Interrupt, Join, Leave};
use fabric_cluster::{Cause, RunRecord, State};

use super::servers::kill;
use super::upgrades::WORKER;
use super::workers::child_of;
use super::{Cluster, ENDLESS, reasons};
use crate::harness::wait_for;

/// It needs some hundreds of megabytes, and hardly simulates.
const LARGE: &str = r#"schemes = ["dcqcn"]
topology = { kind = "clos", hosts_per_leaf = 64, leaves = 128, spines = 128, core = 64, pods = 8 }
switch = { buffer = "256MB" }
background = [{ hosts = "all", bytes = "16KiB", load = 0.1, duration = "10us" }]
"#;

const SAMPLED: &str = r#"schemes = ["dcqcn"]
engine = "sampled"
coverage = "100%"
span = "500us"
topology = { kind = "clos", hosts_per_leaf = 16, leaves = 8, spines = 8 }
training = [{ collective = "all-to-all", ranks = 128, bytes = "32MiB", iterations = 6 }]
"#;

pub(super) fn causes(run: &RunRecord) -> Vec<Cause> {
    run.attempts.iter().filter_map(|attempt| Some(attempt.ending.as_ref()?.cause)).collect()
}

pub(super) fn wait_for_workers(cluster: &Cluster, count: usize) {
    wait_for("the workers", || {
        let status = cluster.remote.call(&fabric_cluster::api::GetStatus {}).ok()?;
        (status.workers.len() == count).then_some(())
    });
}

/// The letter by which Linux gives a process's state, such as `T` for stopped.
fn state_of(pid: u32) -> Option<char> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once("State:\t")?.1.chars().next()
}

#[test]
#[cfg(target_os = "linux")]
fn a_short_run_shares_the_core_of_a_sweeps_run_and_another_sweep_is_told_why_it_waits() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let worker = cluster.start(WORKER);
    let _sweep = cluster.start(&format!("sweep scenario.toml --scheme hpcc {ENDLESS} --out long"));
    let process = wait_for("its process", || child_of(worker.child.id()));
    let other = cluster.start("sweep scenario.toml --scheme dcqcn --seed 5 --out other");
    wait_for("a reason", || {
        other.complained().contains("waiting for a worker: runs of").then_some(())
    });

    cluster.call("run scenario.toml --out small").exits(0);
    assert!(state_of(process).is_some_and(|state| !"TZ".contains(state)));
    let running = cluster.run_where("the sweep's run", |run| run.state == State::Running);
    assert_eq!(reasons(&running), [""]);
    assert!(cluster.run_where("the other sweep's run", |run| run.seed == 5).attempts.is_empty());

    // A process that is stopped cannot see that its worker has gone.
    super::signal(process, rustix::process::Signal::STOP);
    wait_for("it to be stopped", || state_of(process).filter(|&state| state == 'T'));
    kill(worker);
    wait_for("it to end", || state_of(process).is_none_or(|state| state == 'Z').then_some(()));
}

#[test]
fn a_run_that_fits_no_worker_says_so_and_moves_to_a_larger_one_if_there_is_one() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("large.toml", LARGE);
    let _small = cluster.start(&format!("{WORKER} --memory-mb 10 --name small"));
    let too_large = "it needs more memory than its worker's 10 MB, and no worker has more";
    cluster.call("run large.toml --out o").exits(3).complains(too_large);

    let _large = cluster.start(&format!("{WORKER} --name large"));
    wait_for_workers(&cluster, 2);
    cluster.call("sweep large.toml --seeds 3 --metrics-only --out sweep").exits(0);
    let (runs, moved) = (cluster.runs(), [Cause::OutOfMemory, Cause::Committed]);
    assert!(runs.iter().all(|run| run.attempts.last().unwrap().worker == "large"));
    assert!(runs.iter().filter(|run| run.seed > 1).all(|run| moved.ends_with(&causes(run))));
}

#[test]
fn a_worker_does_one_run_after_another_if_its_memory_is_too_small_for_all_of_them() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("large.toml", LARGE);
    let start = |mb: u32| {
        cluster.start(&format!("cluster worker --threads 8 --scratch c --memory-mb {mb}"))
    };
    let enough = (5..20).map(|doublings| 1 << doublings).find(|&mb| {
        let worker = start(mb);
        let sweep = cluster.call("sweep large.toml --seed 9 --metrics-only --out alone");
        super::signal(worker.child.id(), rustix::process::Signal::TERM);
        worker.wait();
        sweep.code == Some(0)
    });
    let _worker = start(enough.unwrap() * 3 / 2);

    let sweep = cluster.call("sweep large.toml --seeds 8 --metrics-only --out together");
    let runs = cluster.runs();
    assert!(runs.iter().any(|run| causes(run).contains(&Cause::Crowded)), "{runs:?}");
    sweep.exits(0);
}

#[test]
fn a_run_that_a_worker_refuses_by_its_estimate_of_memory_has_not_crashed() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("large.toml", LARGE);
    let worker = format!("{WORKER} {}", super::THERE);
    let _worker = cluster.test_dir.start_under("env FABRIC_BENCH_MEMORY=1kB", &worker);
    cluster.call("sweep large.toml --out o").exits(3);
    assert_eq!(causes(&cluster.runs()[0]), [Cause::OutOfMemory]);
}

#[test]
fn a_missing_input_counts_against_a_run_only_if_every_server_is_up() {
    let (cluster, build) = (Cluster::with_workers(0), || fabric_study::BUILD.to_owned());
    cluster.queue_run();
    let try_once = || {
        let worker =
            cluster.remote.call(&Join { build: build(), status: Default::default() }).ok()?;
        let claim = Claim { build: build(), worker, claim: 0, room: Default::default() };
        let (attempt, reason) = (cluster.remote.call(&claim).ok()??.attempt, String::new());
        cluster
            .remote
            .call(&Interrupt { attempt, cause: Cause::MissingInput, reason, partial_gang: None })
            .ok()
    };
    cluster.kill_server("server-3");
    (0..3).for_each(|_| wait_for("an attempt", try_once));
    assert!(cluster.runs()[0].state.is_pending());
    cluster.up(0);
    wait_for("its failure", || {
        try_once();
        (!cluster.runs()[0].state.is_pending()).then_some(())
    });
}

#[test]
fn a_worker_that_cannot_hold_its_partition_is_left_out_and_is_not_counted_as_lost() {
    leaves_out_a_small_follower(2);
}

#[test]
fn a_worker_that_cannot_hold_its_partition_of_a_partial_gang_is_not_sent_it_again() {
    leaves_out_a_small_follower(4);
}

fn leaves_out_a_small_follower(processes: usize) {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.write("large.toml", LARGE);
    let _small = cluster.start(&format!("{WORKER} --memory-mb 10 --name small"));
    wait_for_workers(&cluster, 2);
    cluster.call(&format!("run large.toml --processes {processes} --out o")).exits(0);
    let mut causes = causes(&cluster.runs()[0]);
    // The small worker may have been the first leader.
    causes.retain(|&cause| cause != Cause::OutOfMemory);
    assert_eq!(causes, [Cause::Crowded, Cause::Committed]);
}

#[test]
fn a_small_worker_does_not_end_an_attempt_whose_gang_it_has_yet_to_join() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.write("large.toml", LARGE);
    // The leader waits for these two workers, which never ask for work.
    let join = Join { build: fabric_study::BUILD.into(), status: Default::default() };
    let absent = [(); 2].map(|()| cluster.remote.call(&join).unwrap());
    wait_for_workers(&cluster, 3);
    let run = cluster.start("run large.toml --processes 4 --out o");
    wait_for("its attempt", || cluster.runs().pop().filter(|it| it.state == State::Running));
    let small = cluster.start(&format!("{WORKER} --memory-mb 1"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    let ended = causes(&cluster.runs()[0]);
    let status = cluster.remote.call(&fabric_cluster::api::GetStatus {}).unwrap();
    let has_lease_ended = status.workers.len() < 4;
    assert!(ended.is_empty() || has_lease_ended, "{ended:?}: {}", small.complained());
    absent.into_iter().for_each(|worker| _ = cluster.remote.call(&Leave { worker }));
    run.wait().exits(0);
}

#[test]
fn a_sampled_run_is_too_large_only_once_it_has_been_tried_on_one_core() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("sampled.toml", SAMPLED);
    let worker = cluster.start("cluster worker --threads 2 --scratch c --memory-mb 100");
    wait_for_workers(&cluster, 1);
    cluster.call("run sampled.toml --out o").exits(3).complains("no worker has more");
    assert!(worker.complained().contains("goes on with 1 of its cores"), "{}", worker.complained());
    assert_eq!(causes(&cluster.runs()[0]), [Cause::OutOfMemory]);
}

#[test]
fn a_run_waits_for_the_large_worker_although_everything_was_restarted() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.write("large.toml", LARGE);
    let note = cluster.test_dir.path("c/server-1/largest-worker");
    wait_for("the server to note its worker", || note.exists().then_some(()));
    cluster.test_dir.call("cluster down --dir c").exits(0);
    cluster.up(0);

    let _small = cluster.start(&format!("{WORKER} --memory-mb 10"));
    let sweep = cluster.start("sweep large.toml --metrics-only --out o");
    let run = cluster.run_where("an attempt to end", |run| !causes(run).is_empty());
    assert_eq!(run.state, State::Queued);
    cluster.up(1);
    sweep.wait().exits(0);
}

#[test]
fn a_run_that_one_worker_refuses_by_its_estimate_goes_to_one_with_a_higher_limit() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    let _busy = cluster.start(&format!("sweep scenario.toml --scheme hpcc {ENDLESS} --out long"));
    cluster.run_where("the long run", |run| run.state == State::Running);
    let (long, worker) = (cluster.sweep_of(1), format!("{WORKER} {}", super::THERE));
    let _small = cluster.test_dir.start_under("env FABRIC_BENCH_MEMORY=1kB", &worker);
    let sweep = cluster.start("sweep scenario.toml --scheme hpcc --seed 5 --out o");
    cluster.run_where("its refusal", |run| run.seed == 5 && !causes(run).is_empty());
    cluster.call(&format!("sweeps cancel {long}")).exits(0);
    sweep.wait().exits(0);
}

#[test]
fn a_sweep_whose_scenarios_are_only_on_an_absent_server_holds_up_no_other() {
    let cluster = Cluster::with_workers(0);
    cluster.queue_run();
    let name = |path: std::path::PathBuf| path.file_name()?.to_str()?.parse().ok();
    let is_jobs = |path: &std::path::PathBuf| {
        fs::read_to_string(path).is_ok_and(|it| it.starts_with(r#"{"build":"#))
    };
    let jobs = wait_for("the file of jobs", || {
        let folders = fs::read_dir(cluster.test_dir.path("c/server-3/store")).ok()?.flatten();
        let files = folders.filter_map(|it| fs::read_dir(it.path()).ok()).flatten().flatten();
        files.map(|it| it.path()).filter(is_jobs).find_map(name)
    });
    // A restart empties the servers' memory.
    super::SERVERS
        .iter()
        .for_each(|it| wait_for("a copy", || cluster.holds(it, jobs).then_some(())));
    cluster.test_dir.call("cluster down --dir c").exits(0);
    for server in ["server-1", "server-2"] {
        fs::remove_file(cluster.stored(server, jobs)).unwrap();
    }
    let _servers = ["server-1", "server-2"].map(|it| {
        cluster
            .test_dir
            .start(&format!("cluster server c/{it}.toml --dir c/{it} --trust-this-disk"))
    });
    let _worker = cluster.start(WORKER);
    wait_for_workers(&cluster, 1);

    cluster.call("sweep scenario.toml --scheme hpcc --seed 2 --seeds 3 --out o").exits(0);
    let _third = cluster.start_server("server-3");
    cluster.run_where("the first run", |run| run.seed == 1 && run.state == State::Finished);
}

#[test]
fn a_helper_that_is_too_small_for_a_runs_windows_is_not_sent_them_again() {
    let cluster = Cluster::new("--servers 1 --workers 1");
    cluster.test_dir.write("sampled.toml", SAMPLED.replace("32MiB", "4MiB"));
    let small = cluster.start(&format!("{WORKER} --memory-mb 1"));
    wait_for_workers(&cluster, 2);
    cluster.call("run sampled.toml --out o").exits(0);
    // A claim that it had sent before can bring them once more.
    let tries = small.complained().matches("too little memory to help").count();
    assert!((1..=2).contains(&tries), "{}", small.complained());
}

/// With the allocator's usual settings, the run takes 245 MB on one core.
#[test]
fn a_sampled_run_is_not_failed_for_memory_that_it_has_freed() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("sampled.toml", format!("profile = 'none'\n{SAMPLED}"));
    let _worker = cluster.start(&format!("{WORKER} --memory-mb 195"));
    cluster.call("sweep sampled.toml --metrics-only --out o").exits(0);
}

#[test]
fn a_split_runs_leader_is_not_refused_for_the_nodes_that_its_followers_hold() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    cluster.test_dir.write("large.toml", LARGE);
    let worker = format!("{WORKER} {}", super::THERE);
    let _workers =
        [(); 2].map(|()| cluster.test_dir.start_under("env FABRIC_BENCH_MEMORY=300MB", &worker));
    wait_for_workers(&cluster, 2);
    cluster.call("run large.toml --out whole").exits(3).complains("this run needs about");
    cluster.call("run large.toml --processes 2 --out split").exits(0);
}
