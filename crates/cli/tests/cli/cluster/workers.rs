//! Who gets which run, and what becomes of attempts.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use fabric_cluster::api::{
    Assignment, Blob, Claim, Commit, GetStatus, Heartbeat, Interrupt, Join, ListRuns,
    PublishCheckpoints, PutBlob, RunPace, WorkerPace, WorkerStatus,
};
use fabric_cluster::{
    Cause, Client, ClusterFile, Error, Hash, Kind, RunRecord, RunResult, State, WorkerId,
};
use fabric_records::Run;
use fabric_study::{BUILD, MeasuredRun};
use rustix::process::Signal;

use super::{Cluster, ENDLESS, SERVERS, THERE, reasons, signal};
use crate::harness::{names_in, wait_for};

impl Cluster {
    /// The test itself becomes a worker.
    pub(super) fn join(&self, build: &str) -> Result<WorkerId, Error> {
        let status = WorkerStatus { name: "test".into(), threads: 1, ..WorkerStatus::default() };
        self.remote.call(&Join { build: build.into(), status })
    }

    fn take_a_run(&self) -> Assignment {
        let (worker, mut claims) = (self.join(BUILD).unwrap(), 0..);
        let mut claim = || Claim {
            build: BUILD.into(),
            worker,
            claim: claims.next().unwrap(),
            room: Default::default(),
        };
        wait_for("a run", || self.remote.call(&claim()).unwrap())
    }
}

/// The process in which a worker is doing a run.
pub(super) fn child_of(worker: u32) -> Option<u32> {
    let is_child = |pid: &u32| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{worker}\n")) && !status.contains("zombie")
    };
    names_in("/proc".as_ref()).iter().filter_map(|name| name.parse().ok()).find(is_child)
}

#[test]
#[cfg(target_os = "linux")]
fn servers_workers_and_attempts_do_with_few_threads_or_say_that_they_lack_one() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let start = |threads, args: &str| {
        let limit = format!("env RAYON_NUM_THREADS=12 {}", crate::harness::with_room_for(threads));
        cluster.test_dir.start_under(&limit, args)
    };
    let worker = &format!("cluster worker --threads 1 --scratch c {THERE}");
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    let starved = start(1, worker);
    let has_ended = |run: &RunRecord| run.attempts.first().is_some_and(|it| it.ending.is_some());
    let first = cluster.run_where("an attempt to end", has_ended);
    drop(starved);
    assert!(reasons(&first)[0].contains("cannot start a thread"), "{:?}", reasons(&first));
    drop(run);

    let _worker = start(8, worker);
    cluster.call("run scenario.toml --scheme dcqcn --out p").exits(0);
    start(0, worker).wait().exits(3).complains("cannot start a thread");

    cluster.kill_server("server-1");
    for threads in 0..=5 {
        let server = start(threads, "cluster server c/server-1.toml --dir c/server-1").wait();
        assert!(!server.stderr.contains("panicked"), "{threads}: {}", server.stderr);
        server.exits(3).complains("cannot start a thread");
    }
}

#[test]
fn a_worker_that_wakes_after_its_lease_has_run_out_can_commit_nothing() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    let sweep = cluster.sweep_of(1);
    let attempt = cluster.take_a_run().attempt;
    cluster.test_dir.call("run scenario.toml --scheme dcqcn --out other").exits(0);
    let other = Run::open(&cluster.test_dir.path("other/dcqcn/seed-1")).unwrap();
    let stored =
        cluster.remote.call(&fabric_cluster::api::FindSweep { id: sweep.short() }).unwrap().outline;
    let result = RunResult::new(stored, MeasuredRun::of(&other).unwrap());
    let wake =
        || cluster.remote.call(&Commit { attempt, result: result.clone() }).unwrap_err().kind;

    let lost = cluster.run_where("the lease to run out", |run| run.state == State::Queued);
    assert!(reasons(&lost)[0].contains("lease ran out"));
    assert_eq!((wake(), cluster.runs()), (Kind::Gone, vec![lost]));

    cluster.up(1);
    run.wait().exits(0);
    let finished = cluster.runs();
    assert_eq!((wake(), cluster.runs()), (Kind::Gone, finished));
}

#[test]
fn an_idle_worker_takes_a_stalled_run_over_and_the_first_is_told_to_drop_it() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    let slow = cluster.take_a_run().attempt;
    let _quick = cluster.test_dir.start(&format!("cluster worker --threads 1 --scratch c {THERE}"));

    let stalled = RunPace {
        attempt: slow,
        threads: 1,
        useful_threads: 1,
        work_done: 0.0,
        work_left: None,
        move_seconds: 0.0,
        is_stalled: true,
        would_restart: false,
        kind: 0,
    };
    let beat = Heartbeat {
        so_far: Vec::new(),
        worker: slow.worker,
        attempts: vec![(slow, 0)],
        next_claim: slow.claim + 1,
        lenders: Vec::new(),
        pace: WorkerPace { speed: 1.0, runs: vec![stalled] },
        trouble: None,
    };
    wait_for("word to drop it", || cluster.remote.call(&beat).unwrap().pop());
    run.wait().exits(0);
    let taken_over = "it did not hand the run on in time, so another worker took that over";
    assert_eq!(reasons(&cluster.runs()[0]), [taken_over, ""]);
}

#[test]
fn a_run_whose_answer_never_reached_its_worker_is_handed_out_again() {
    let cluster = Cluster::with_workers(0);
    let _run = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    let unheard = cluster.take_a_run().attempt;

    let beat = Heartbeat {
        so_far: Vec::new(),
        worker: unheard.worker,
        attempts: vec![],
        next_claim: unheard.claim + 1,
        lenders: Vec::new(),
        pace: Default::default(),
        trouble: None,
    };
    wait_for("its release", || cluster.remote.call(&beat).unwrap().pop());
    assert_eq!(cluster.runs()[0].state, State::Queued);
}

#[test]
fn a_run_that_keeps_crashing_is_tried_three_times_and_then_reported() {
    let cluster = Cluster::with_workers(1);
    let run = cluster.start(&format!("run scenario.toml --scheme hpcc {ENDLESS} --out o"));
    let (worker, mut killed) = (cluster.status().workers[0].pid, Vec::new());
    for _ in 0..3 {
        let child = wait_for("an attempt", || child_of(worker).filter(|it| !killed.contains(it)));
        signal(child, Signal::KILL);
        killed.push(child);
    }

    run.wait().exits(3).complains("given up on after 3 attempts").complains("SIGKILL");
    assert_eq!(cluster.runs()[0].state, State::Failed);
    cluster.call("run scenario.toml --out next").exits(0);
}

#[test]
fn a_worker_whose_writes_fail_does_not_make_a_sound_run_fail() {
    let cluster = Cluster::with_workers(0);
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    let worker = format!("cluster worker --threads 1 --scratch c {THERE}");
    let _unfit =
        cluster.test_dir.start_under("env --ignore-signal=XFSZ prlimit --fsize=10000", &worker);
    let tried = cluster
        .run_where("it to be tried", |run| run.attempts.len() > 6 || !run.state.is_pending());
    assert!(tried.state.is_pending(), "{:?}", tried.reason);
    assert!(reasons(&tried)[0].contains("File too large"));

    cluster.up(1);
    run.wait().exits(0);
}

#[test]
fn a_worker_that_cannot_use_its_disk_says_so_and_takes_no_runs_until_it_can() {
    let cluster = Cluster::with_workers(0);
    let _worker =
        cluster.test_dir.start(&format!("cluster worker --threads 1 --scratch s {THERE}"));
    let (scratch, status) =
        (cluster.test_dir.path("s"), || cluster.remote.call(&GetStatus {}).unwrap());
    wait_for("it to join", || status().workers.pop());
    wait_for("a file in its folder's place", || {
        std::fs::remove_dir_all(&scratch).and_then(|()| std::fs::write(&scratch, "")).ok()
    });
    let run = cluster.start("run scenario.toml --scheme hpcc --out o");
    cluster.sweep_of(1);
    wait_for("a warning", || status().warnings.into_iter().find(|it| it.contains("take no runs")));

    std::fs::remove_file(scratch).unwrap();
    run.wait().exits(0);
    assert!(cluster.runs()[0].attempts.len() <= 2);
}

#[test]
fn a_worker_outlives_a_log_that_cannot_be_written() {
    let cluster = Cluster::with_workers(0);
    cluster.test_dir.write("muted.sh", r#"exec "$@" 2>/dev/full"#);
    let worker = format!("cluster worker --threads 1 --scratch c {THERE}");
    let _worker = cluster.test_dir.start_under("sh muted.sh", &worker);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
}

#[test]
fn a_machine_on_which_every_run_dies_cannot_use_up_the_tries_of_sound_runs() {
    let cluster = Cluster::with_workers(1);
    let _busy = cluster.start(&format!("run scenario.toml --scheme swift {ENDLESS} --out o"));
    cluster.run_where("the sound worker to be busy", |run| run.state == State::Running);
    let endless = cluster.sweep_of(1);
    let worker = format!("cluster worker --threads 1 --machine broken --scratch c {THERE}");
    let _broken = cluster.test_dir.start_under("prlimit --core=0 --fsize=10000", &worker);

    let sweep = cluster.start("sweep scenario.toml --scheme hpcc --seeds 4");
    let swept = || cluster.runs().into_iter().filter(|run| run.scheme == "hpcc");
    let has_crashed = |run: &RunRecord| reasons(run).iter().any(|it| it.contains("SIGXFSZ"));
    wait_for("a crash of each", || (swept().filter(has_crashed).count() == 4).then_some(()));
    cluster.call(&format!("sweeps cancel {}", endless.short())).exits(0);

    sweep.wait().exits(0);
    assert!(swept().all(|run| run.state == State::Finished));
}

#[test]
fn a_large_sweep_does_not_hold_up_another_engineers_single_run() {
    let cluster = Cluster::with_workers(0);
    let start = |user: &str, args: &str| {
        cluster
            .test_dir
            .start_under(&format!("env FABRIC_BENCH_USER={user}"), &format!("{args} {THERE}"))
    };
    let _large = start("ann", "sweep scenario.toml --seeds 500");
    cluster.sweep_of(1000);
    let single = start("bob", "run scenario.toml --scheme swift --out o");
    cluster.sweep_of(1);

    cluster.up(1);
    single.wait().exits(0);
    let runs = cluster.runs();
    let mut started: Vec<_> =
        runs.iter().filter_map(|run| Some((run.attempts.first()?.started, &*run.owner))).collect();
    started.sort();
    assert!(started.iter().take(2).any(|&(_, owner)| owner == "bob"), "{started:?}");
}

#[test]
fn a_sweep_outlives_its_client_and_anyone_can_attach_to_it() {
    let cluster = Cluster::with_workers(0);
    let client =
        cluster.start("sweep scenario.toml --vary switch.queue_limit=100kB,300kB --seeds 2");
    let sweep = cluster.sweep_of(8).short();
    drop(client);
    cluster.call("sweeps list").exits(0).prints(&sweep).prints("0 running, 8 queued");

    cluster.up(2);
    cluster.call(&format!("sweeps attach {sweep} --out table")).exits(0).prints("300kB");
    cluster
        .test_dir
        .call("sweep scenario.toml --vary switch.queue_limit=100kB,300kB --seeds 2 --out here")
        .exits(0);
    let [there, here] = ["table", "here"]
        .map(|out| std::fs::read_to_string(cluster.test_dir.path(out).join("sweep.csv")).unwrap());
    assert_eq!(there, here);
}

#[test]
fn cancelling_a_sweep_ends_its_runs_and_frees_the_workers() {
    let cluster = Cluster::with_workers(1);
    let client = cluster.start(&format!("sweep scenario.toml {ENDLESS} --seeds 60"));
    let (sweep, worker) = (cluster.sweep_of(120), cluster.status().workers[0].pid);
    wait_for("an attempt", || child_of(worker));

    cluster.call(&format!("sweeps cancel {}", sweep.short())).exits(0);
    client.wait().exits(3);
    wait_for("the attempt to end", || child_of(worker).is_none().then_some(()));
    assert!(cluster.runs().iter().all(|run| run.state == State::Cancelled));
}

#[test]
fn a_workers_runs_may_have_huge_pages_although_the_worker_may_not() {
    let cluster = Cluster::with_workers(1);
    let _run = cluster.start(&format!("run scenario.toml --scheme hpcc {ENDLESS}"));
    let worker = cluster.status().workers[0].pid;
    let read = |pid: u32, file: &str| std::fs::read_to_string(format!("/proc/{pid}/{file}"));
    let has_begun = |&run: &u32| read(run, "cmdline").is_ok_and(|it| it.contains("attempt"));
    let run = wait_for("the run", || child_of(worker).filter(has_begun));

    let is_kept_small = |pid| read(pid, "environ").unwrap().contains("thp:default");
    assert_eq!([worker, run].map(is_kept_small), [true, false]);
}

#[test]
fn a_worker_whose_copy_of_an_input_is_damaged_fetches_it_again() {
    const FLOWS: &str = "src,dst,bytes,start_ns\n0,1,300000,0\n";
    let cluster = Cluster::new("--servers 1 --workers 0");
    let test_dir = &cluster.test_dir;
    test_dir.write("flows.csv", FLOWS);
    let run = "run scenario.toml --scheme hpcc --flows flows.csv --out";
    test_dir.call(&format!("{run} here")).exits(0);
    // A worker keeps its inputs for as long as it has a run.
    let _busy = cluster.start(&format!("run scenario.toml --scheme swift {ENDLESS} --out o"));
    let _worker = cluster.start("cluster worker --threads 2 --scratch s");
    cluster.run_where("the worker to be busy", |run| run.state == State::Running);
    let scratch = test_dir.path("s");
    let inputs = scratch.join(names_in(&scratch).first().unwrap()).join("inputs");
    let cached = inputs.join(fabric_cluster::Hash::of(FLOWS.as_bytes()).to_string());
    std::fs::create_dir_all(&inputs).unwrap();
    std::fs::write(&cached, FLOWS.replace("300000", "100000")).unwrap();

    cluster.call(&format!("{run} there")).exits(0);
    let [here, there] = ["here", "there"].map(|out| test_dir.run_folder(out, "hpcc", 1));
    assert_eq!(there.digest(), here.digest());
}

#[test]
fn a_worker_whose_copy_of_the_scenario_is_damaged_during_a_run_commits_nothing_from_it() {
    for is_lost in [false, true] {
        let cluster = Cluster::new("--servers 1 --workers 0");
        let _worker = cluster.start("cluster worker --threads 1 --scratch s");
        let run = cluster.start("run scenario.toml --scheme hpcc --set reads.0.bytes=10MB --out o");
        let entries = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten();
        let damage = |attempt: fs::DirEntry| {
            let path = attempt.path().join("run/scenario.toml");
            match is_lost {
                true => fs::remove_file(path),
                false => fs::File::options().append(true).open(path)?.write_all(b"\n"),
            }
        };
        wait_for("the damage", || {
            let mut attempts =
                entries(cluster.test_dir.path("s")).flat_map(|it| entries(it.path()));
            // On a busy machine the run may end before it is caught.
            let has_ended = || cluster.runs().iter().any(|run| run.result.is_some());
            (attempts.any(|it| damage(it).is_ok()) || has_ended()).then_some(())
        });

        run.wait().exits(0);
        assert!(cluster.runs()[0].result.as_ref().unwrap().measured.hardware.is_some());
    }
}

#[test]
fn a_run_that_crashed_does_not_wait_for_a_worker_that_takes_no_runs() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let trouble = Some("its disk is broken".to_owned());
    let status = WorkerStatus { machine: "broken".into(), trouble, ..WorkerStatus::default() };
    let trouble = status.trouble.clone();
    let broken = cluster.remote.call(&Join { build: BUILD.into(), status }).unwrap();
    let beat = Heartbeat {
        so_far: Vec::new(),
        worker: broken,
        attempts: Vec::new(),
        next_claim: 0,
        lenders: Vec::new(),
        pace: Default::default(),
        trouble,
    };
    let _run = cluster.start(&format!("run scenario.toml --scheme hpcc {ENDLESS} --out o"));
    let sound = cluster.start("cluster worker --threads 1 --scratch s");
    let child_but = |killed: u32| {
        wait_for("an attempt", || {
            _ = cluster.remote.call(&beat);
            child_of(sound.child.id()).filter(|&child| child != killed)
        })
    };

    let first = child_but(0);
    signal(first, Signal::KILL);
    child_but(first);
}

fn make_another_build(cluster: &Cluster) {
    make_a_program_without(cluster, BUILD);
}

/// Writes `other.sh`, which runs the command as a program in which this `identity` is all zeros.
pub(super) fn make_a_program_without(cluster: &Cluster, identity: &str) {
    let mut program = std::fs::read(env!("CARGO_BIN_EXE_fabric-bench")).unwrap();
    let (ours, mut at) = (identity.as_bytes(), 0);
    while let Some(found) = program[at..].windows(ours.len()).position(|bytes| bytes == ours) {
        at += found;
        program[at..][..ours.len()].fill(b'0');
    }
    cluster.test_dir.write("patched", program);
    // This process may not run a file that another of its threads could still hold open.
    let script = "install patched other-$$ && shift && exec ./other-$$ \"$@\"";
    cluster.test_dir.write("other.sh", script);
}

#[test]
fn a_server_of_another_build_is_refused_until_most_servers_are_of_its_build() {
    let cluster = Cluster::with_workers(0);
    make_another_build(&cluster);
    let upgrade = |name: &str| {
        cluster.kill_server(name);
        let server = format!("cluster server c/{name}.toml --dir c/{name}");
        cluster.test_dir.start_under("sh other.sh", &server)
    };
    let wait_until_named = |text: &str| {
        let warnings = || cluster.remote.call(&GetStatus {}).map_or(Vec::new(), |it| it.warnings);
        wait_for(text, || warnings().into_iter().find(|warning| warning.contains(text)));
    };
    // Each new client begins at a server that it chooses at random.
    let admits_only = |right: &str, wrong: &str| {
        let join = |build: &str| {
            let remote = fabric_cluster::Remote::open(&cluster.test_dir.path("c")).unwrap();
            remote.call(&Join { build: build.into(), status: WorkerStatus::default() })
        };
        for _ in 0..30 {
            join(right).unwrap();
            assert_eq!(join(wrong).unwrap_err().kind, Kind::OtherBuild);
        }
    };
    let other = "0".repeat(BUILD.len());

    let _third = upgrade("server-3");
    wait_until_named(&format!("server-3 is build {other}"));
    admits_only(BUILD, &other);

    let _second = upgrade("server-2");
    wait_until_named(&format!("server-1 is build {BUILD}"));
    admits_only(&other, BUILD);
}

#[test]
fn servers_that_are_lost_for_good_do_not_outvote_the_build_of_the_last_survivor() {
    let cluster = Cluster::with_workers(1);
    make_another_build(&cluster);
    cluster.call("run scenario.toml --scheme hpcc --out o").exits(0);
    cluster.wait_until_all_hold_everything();
    let saved = cluster.runs();
    cluster.wait_until_every_store_has_it();
    SERVERS.iter().for_each(|server| cluster.kill_server(server));
    SERVERS[..2].iter().for_each(|server| cluster.wipe(server));

    let last = "cluster server c/server-3.toml --dir c/server-3 --last-survivor";
    let _last = cluster.test_dir.start_under("sh other.sh", last);
    let mut file = ClusterFile::read(&cluster.test_dir.path("c/cluster.toml")).unwrap();
    file.servers.drain(..2);
    let client = Client::new(&file).unwrap().with_retry_timeout(Duration::ZERO);
    let list = || cluster.remote.wait(client.list(ListRuns { limit: 9, ..ListRuns::default() }));
    let is_refusal = |error: &Error| error.message.contains("it is refused");
    let answer = wait_for("an answer", || {
        Some(list()).filter(|it| it.as_ref().err().is_none_or(is_refusal))
    });
    assert_eq!(answer.unwrap().runs, saved);

    // Servers that come back count again.
    let _others = ["server-1", "server-2"].map(|name| cluster.start_server(name));
    wait_for("it to be refused", || list().err().filter(is_refusal));
}

#[test]
fn a_checkpoint_that_is_not_stored_forgives_no_crash() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let _run = cluster.start("run scenario.toml --scheme hpcc --out o");
    let (attempt, reason) = (cluster.take_a_run().attempt, "it crashed".into());
    cluster
        .remote
        .call(&Interrupt { attempt, cause: Cause::Crashed, reason, partial_gang: None })
        .unwrap();
    let (attempt, blob) = (cluster.take_a_run().attempt, Hash::of(b"state"));
    let (checkpoints, needed) = (vec![blob], vec![blob]);
    let publish = PublishCheckpoints { attempt, checkpoints, needed, unsaved: None };

    assert_eq!(cluster.remote.call(&publish).unwrap().unwrap(), [blob]);
    assert_eq!(cluster.runs()[0].attempts_forgiven, 0);

    cluster.remote.call(&PutBlob { run: attempt.run, blob: Blob(b"state".into()) }).unwrap();
    assert_eq!(cluster.remote.call(&publish).unwrap().unwrap(), []);
    assert_eq!(cluster.runs()[0].attempts_forgiven, 1);
}
