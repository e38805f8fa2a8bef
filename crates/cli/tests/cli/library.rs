//! The library, used as a program would use it, and held against the command.

use std::sync::{Arc, Mutex};

use fabric_bench::search::{Search, Sizing};
use fabric_bench::tables::MessageRow;
use fabric_bench::{
    CancellationToken, ComparisonPlan, Error, Metric, Options, Processes, Results, RunStage,
    Scenario, ScenarioBuilder, Sweep, SweepHandle,
};

use crate::harness::{INCAST, TestDir, names_in, wait_for};
use crate::pause_bound::IMPOSSIBLE;

fn incast() -> Scenario {
    INCAST.parse().unwrap()
}

/// It takes far longer than any test.
fn endless() -> Scenario {
    incast().to_builder().set("reads.0.bytes", "1GB").set("reads.0.count", 1000).load().unwrap()
}

/// Options that cancel themselves once so many runs are `done`, and do one run at a time.
fn cancelling_after(done: usize) -> Options {
    let token = CancellationToken::new();
    Options::new().threads(1).cancellation(&token).on_progress(move |progress| {
        if progress.counts.done >= done {
            token.cancel();
        }
    })
}

pub fn digests(results: &Results) -> Vec<(String, u64, String)> {
    let runs = results.runs().iter();
    let mut digests = Vec::from_iter(
        runs.map(|run| (run.scheme().to_owned(), run.seed(), run.digest().unwrap().to_owned())),
    );
    digests.sort();
    digests
}

#[test]
fn the_library_and_the_command_give_the_same_digests_verdict_and_tables() {
    let test_dir = TestDir::with_scenario(INCAST);
    let flags = "--set switch.buffer=8MB --profile hpcc-ns3 --seed 5 --seeds 2 --threads 2";
    test_dir.call(&format!("run scenario.toml {flags} --out out")).exits(0);

    let builder =
        ScenarioBuilder::from_toml(INCAST).set("switch.buffer", "8MB").profile("hpcc-ns3");
    let options = Options::new().seed(5).seeds(2).threads(2);
    let ours = builder.load().unwrap().compare(&options).unwrap();

    let written = std::fs::read_to_string(test_dir.path("out/verdict.json")).unwrap();
    assert_eq!(ours.verdict().json(), written);
    let opened = Results::open(test_dir.path("out")).unwrap();
    assert_eq!((digests(&ours), ours.runs().len()), (digests(&opened), 4));

    let (run, mut csv) = (ours.run("hpcc", 6).unwrap(), Vec::new());
    assert_eq!(run.metrics(), opened.run("hpcc", 6).unwrap().metrics());
    assert_ne!(run.metrics(), ours.run("dcqcn", 6).unwrap().metrics());
    assert_eq!(run.rows::<MessageRow>().unwrap().count() as u64, run.summary().messages.total);
    run.write_csv("messages", &mut csv).unwrap();
    assert_eq!(csv, test_dir.run_folder("out", "hpcc", 6).export("messages").as_bytes());
}

#[test]
fn a_temporary_folder_lasts_for_as_long_as_any_of_its_runs_is_held() {
    let results = incast().compare(&Options::new().threads(2)).unwrap();
    let (dir, run) = (results.dir().to_owned(), results.runs()[0].clone());
    drop(results);
    assert!(run.rows::<MessageRow>().unwrap().next().is_some());
    drop(run);
    assert!(!dir.exists());
}

#[test]
fn progress_rises_to_the_end_and_every_run_starts_and_ends_once() {
    let reports = Arc::new(Mutex::new(Vec::new()));
    let noted = reports.clone();
    let options = Options::new().seeds(3).threads(2).on_progress(move |progress| {
        let run = progress.run.map(|run| (run.id, run.stage));
        noted.lock().unwrap().push((progress.fraction, progress.counts, run));
    });
    incast().compare(&options).unwrap();

    let reports = reports.lock().unwrap();
    assert!(reports.is_sorted_by(|earlier, later| earlier.0 <= later.0 + 1e-9));
    assert!(reports.iter().all(|(_, counts, _)| counts.total == 6 && counts.running <= 2));
    let (fraction, counts, _) = reports.last().unwrap();
    assert_eq!((*fraction, counts.done, counts.running), (1.0, 6, 0));
    for id in 0..6 {
        let stages = reports.iter().filter_map(|report| report.2).filter(|run| run.0 == id);
        let stages = Vec::from_iter(stages.map(|(_, stage)| stage));
        let [RunStage::Started, running @ .., RunStage::Done] = &stages[..] else {
            panic!("{stages:?}");
        };
        assert!(running.iter().all(|stage| matches!(stage, RunStage::Running(_))));
        assert!(!running.is_empty());
    }
}

#[test]
fn another_thread_cancels_a_run_that_is_under_way() {
    let (token, (sender, receiver)) = (CancellationToken::new(), std::sync::mpsc::channel());
    let options = Options::new().threads(1).cancellation(&token);
    let options = options.on_progress(move |progress| _ = sender.send(progress.counts.running));
    let call = std::thread::spawn(move || endless().compare(&options));
    assert!(receiver.iter().any(|running| running == 1));
    token.cancel();
    wait_for("the call to return", || call.is_finished().then_some(()));
    assert!(matches!(call.join().unwrap(), Err(Error::Cancelled(_))));
}

#[test]
fn a_call_that_is_cancelled_as_its_runs_end_does_not_measure_them() {
    let compared = incast().compare(&cancelling_after(2));
    assert!(matches!(compared, Err(Error::Cancelled(_))), "{compared:?}");

    // This run ends at its first barrier, from which its progress is reported.
    let scenario = incast().to_builder().set("reads.0.bytes", "1kB").schemes(["hpcc"]);
    let (test_dir, sweep, token) = (TestDir::new(), Sweep::new(scenario), CancellationToken::new());
    let options = Options::new().threads(1).out(test_dir.path("out"));
    let cancelling = options.clone().cancellation(&token).on_progress(move |progress| {
        if progress.run.is_some_and(|run| matches!(run.stage, RunStage::Running(_))) {
            token.cancel();
        }
    });
    let swept = sweep.run(&cancelling).map(|results| results.counts());
    assert!(matches!(swept, Err(Error::Cancelled(_))), "{swept:?}");

    // The finished run is kept, also by a call that is cancelled just before it would measure it.
    let summary = || {
        let run = names_in(&test_dir.path("out/runs")).pop_first().unwrap();
        std::fs::read_to_string(test_dir.path(&format!("out/runs/{run}/summary.json"))).unwrap()
    };
    let (finished, token) = (summary(), CancellationToken::new());
    let cancelling = options.clone().cancellation(&token).on_progress(move |progress| {
        if progress.run.is_some() {
            token.cancel();
        }
    });
    assert!(matches!(sweep.run(&cancelling), Err(Error::Cancelled(_))));
    assert_eq!(sweep.run(&options).unwrap().counts().done, 1);
    assert_eq!(summary(), finished);
}

#[test]
fn a_cancelled_comparison_can_be_judged_as_it_is_and_then_resumed() {
    let (test_dir, scenario) = (TestDir::new(), incast());
    let out = test_dir.path("out");
    let plan = ComparisonPlan::new(&scenario, &cancelling_after(2).seeds(2).out(&out)).unwrap();
    let simulated = plan.simulate().unwrap();
    assert_eq!((simulated.is_complete(), simulated.missing().len()), (false, 2));
    assert_eq!(simulated.judge().unwrap().verdict().seeds, [1]);

    let options = Options::new().seeds(2).threads(2);
    let again = scenario.compare(&options.clone().out(&out));
    assert!(matches!(again, Err(Error::InvalidInput(why)) if why.contains("never overwritten")));
    let resumed = scenario.compare(&options.clone().out(&out).resume(true)).unwrap();
    assert_eq!(digests(&resumed), digests(&scenario.compare(&options).unwrap()));
    assert!(names_in(&out).contains("report.html"));
}

#[test]
fn a_call_that_fails_does_not_cancel_others_that_share_its_token() {
    let (test_dir, token) = (TestDir::new(), CancellationToken::new());
    test_dir.write("file", "");
    let options = Options::new().threads(2).cancellation(&token);
    let failed = incast().compare(&options.clone().out(test_dir.path("file")));
    assert!(matches!(failed, Err(Error::InvalidInput(_))), "{failed:?}");
    assert!(!token.is_cancelled());
    incast().compare(&options).unwrap();
}

#[test]
fn a_mistake_in_a_string_has_the_line_problem_and_remedy_that_the_command_prints() {
    let text = INCAST.replace("hosts", "hostz");
    let Err(Error::Scenario { error, point: None }) = text.parse::<Scenario>() else { panic!() };
    assert!(error.to_string().starts_with("<string>:4: "), "{error}");
    let refused = TestDir::with_scenario(&text).call("run scenario.toml").exits(2);
    refused.complains(error.problem()).complains(error.remedy());
}

#[test]
fn a_scenario_that_its_run_refuses_gives_a_bound_that_holds() {
    let scenario = ScenarioBuilder::from_toml(IMPOSSIBLE).schemes(["pfc-only"]);
    let options = Options::new().threads(2);
    let refused = scenario.clone().load().unwrap().compare(&options);
    let Err(Error::PauseBoundTooTight { safe_bound_ns, message }) = refused else { panic!() };
    assert!(message.contains("set `watchdog.bound` to 3.1ms or more"), "{message}");
    let mended = scenario.set("watchdog.bound", format!("{safe_bound_ns}ns"));
    mended.load().unwrap().compare(&options).unwrap();
}

#[test]
fn options_that_cannot_be_run_are_refused() {
    let new = Options::new;
    for options in [
        new().seeds(0),
        new().seed(0),
        new().seed(u64::MAX),
        new().threads(0),
        new().processes(Processes::PerNode),
        new().cluster("missing.toml"),
    ] {
        assert!(matches!(incast().compare(&options), Err(Error::InvalidInput(_))), "{options:?}");
        let swept = Sweep::new(&incast()).run(&options);
        assert!(matches!(swept, Err(Error::InvalidInput(_))), "{options:?}");
    }
}

#[test]
fn variations_of_a_scenario_do_not_read_its_files_again() {
    let test_dir = TestDir::new();
    test_dir.write("flows.csv", "src,dst,bytes,start_ns\n0,1,5000,0\n");
    let scenario = ScenarioBuilder::from_toml(INCAST).flows(test_dir.path("flows.csv"));
    let scenario = scenario.load().unwrap();
    std::fs::remove_file(test_dir.path("flows.csv")).unwrap();
    let results = scenario.with_schemes(["hpcc"]).unwrap().compare(&Options::new()).unwrap();
    assert_eq!(results.runs()[0].summary().messages.delivered_bytes, 5000);
}

#[test]
fn sweeps_and_comparisons_agree_on_threads_and_in_processes() {
    let threads = Options::new().threads(2);
    let processes = threads.clone().processes("2".parse().unwrap());
    let processes = processes.node_program(env!("CARGO_BIN_EXE_fabric-bench"));
    let smaller = incast().to_builder().set("switch.queue_limit", "100kB").load().unwrap();
    let compared = smaller.compare(&processes).unwrap();
    let sweep = Sweep::new(&incast()).vary("switch.queue_limit", "100kB,400kB").unwrap();
    for options in [threads, processes] {
        let swept = sweep.run(&options).unwrap();
        assert_eq!((swept.runs().len(), swept.verdicts().len()), (4, 2));
        for run in swept.runs().take(2) {
            assert_eq!(run.setting("switch.queue_limit"), Some("100kB"));
            let same = compared.run(run.scheme(), run.seed()).unwrap();
            assert_eq!(run.open().unwrap().summary.digest.as_deref(), same.digest());
            let read_p99 = same.metrics().get(Metric::ReadP99).unwrap();
            assert_eq!(run.metrics().unwrap().get(Metric::ReadP99), Some(read_p99));
        }
    }
}

#[test]
fn a_sweep_names_its_bad_point_and_goes_on_after_a_cancellation() {
    let vary = |values| Sweep::new(&incast()).vary("switch.buffer", values).unwrap();
    let Err(Error::Scenario { point, .. }) = vary("8MB,plenty").run(&Options::new()) else {
        panic!();
    };
    assert_eq!(point.unwrap(), "switch.buffer=plenty");

    let (test_dir, sweep) = (TestDir::new(), vary("8MB,16MB"));
    let cancelled = sweep.run(&cancelling_after(1).out(test_dir.path("out")));
    assert!(matches!(cancelled, Err(Error::Cancelled(_))));
    let counts = sweep.run(&Options::new().threads(2).out(test_dir.path("out"))).unwrap().counts();
    assert_eq!((counts.done, counts.reused), (4, 1));
    test_dir.call("sweep --watch out").exits(0).prints("4 of 4 runs done, 1 from before");
}

#[test]
fn a_sweep_is_cancelled_through_its_folder() {
    let test_dir = TestDir::new();
    let options = Options::new().threads(1).out(test_dir.path("out"));
    let call = std::thread::spawn(move || Sweep::new(&endless()).run(&options));
    let handle = SweepHandle::new(test_dir.path("out"));
    wait_for("the sweep to start", || handle.status().unwrap()?.counts);
    assert_eq!(handle.cancel().unwrap().counts.unwrap().done, 0);
    assert!(matches!(call.join().unwrap(), Err(Error::Cancelled(_))));
}

/// These are properties of a whole process, so the test runs itself again in a new one.
#[cfg(target_os = "linux")]
#[test]
fn the_library_prints_nothing_handles_no_signal_and_leaves_no_file() {
    const IN_CHILD: &str = "FABRIC_BENCH_TEST_CHILD";
    if std::env::var_os(IN_CHILD).is_some() {
        return use_the_library_in_every_way();
    }
    let test_dir = TestDir::new();
    let name = std::thread::current().name().unwrap().to_owned();
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", &name, "--nocapture"])
        .env(IN_CHILD, "1")
        .env("TMPDIR", test_dir.path(""))
        .current_dir(test_dir.path(""))
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert!(String::from_utf8_lossy(&output.stdout).contains("before\nafter\n"), "{output:?}");
    assert!(output.status.success());
    assert_eq!(names_in(&test_dir.path("")), [].into());
}

#[cfg(target_os = "linux")]
fn use_the_library_in_every_way() {
    let handled_signals = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        // The C library takes some of the signals above 31 for itself when a thread is started.
        u64::from_str_radix(mask.trim(), 16).unwrap() & 0x7fff_ffff
    };
    let (before, options) = (handled_signals(), Options::new().threads(2));
    println!("before");
    incast().compare(&options).unwrap();
    incast().compare(&cancelling_after(1)).unwrap_err();
    Sweep::new(&incast()).run(&options).unwrap();
    Sweep::new(&incast()).run(&cancelling_after(1)).unwrap_err();
    let size = "8MB".parse().unwrap();
    let sizing =
        Sizing { smallest: size, largest: Some(size), fresh_seeds: 1, ..Sizing::default() };
    let unlimited = incast().to_builder().set("switch.queue_limit", "none").load().unwrap();
    let sizes = Search::buffer_sizing(&unlimited, &sizing, &options).unwrap().run().unwrap();
    assert_eq!(sizes.schemes[0].smallest(), Some(size));
    println!("after");
    assert_eq!(handled_signals(), before);
}

#[test]
fn sweeps_return_when_every_one_of_rayons_threads_is_waiting_for_one() {
    // Other tests use rayon's global pool, so this one fills it in a process of its own.
    const IS_ALONE: &str = "IS_ALONE_WITH_RAYON";
    if std::env::var_os(IS_ALONE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]);
        assert!(
            command.env(IS_ALONE, "1").env("RAYON_NUM_THREADS", "2").status().unwrap().success()
        );
        return;
    }
    let sweeps = std::thread::spawn(|| {
        rayon::broadcast(|_| {
            let sweep = Sweep::new(&incast()).vary("switch.buffer", "8MB,16MB").unwrap();
            let (options, size) = (Options::new().threads(2), "8MB".parse().unwrap());
            let sizing =
                Sizing { smallest: size, largest: Some(size), fresh_seeds: 1, ..Sizing::default() };
            Search::buffer_sizing(&incast(), &sizing, &options).unwrap().run().unwrap();
            sweep.run(&options).unwrap().verdicts().len()
        })
    });
    wait_for("the sweeps", || sweeps.is_finished().then_some(()));
    assert_eq!(sweeps.join().unwrap(), [2, 2]);
}
