//! The library, with a cluster to do its runs.

use std::sync::{Arc, Mutex};

use fabric_bench::{CancellationToken, ComparisonPlan, Options, RunStage, Scenario, Sweep};

use super::Cluster;
use super::upgrades::WORKER;
use crate::harness::INCAST;
use crate::library::digests;

#[test]
fn the_library_gives_the_same_digests_on_a_cluster_and_reuses_its_results() {
    let cluster = Cluster::with_workers(2);
    let scenario: Scenario = INCAST.parse().unwrap();
    let there = Options::new().cluster(cluster.test_dir.path("c/cluster.toml"));
    let here = scenario.compare(&Options::new().threads(2)).unwrap();
    assert_eq!(digests(&scenario.compare(&there).unwrap()), digests(&here));
    assert_eq!(cluster.runs().len(), 2);
    assert_eq!(Sweep::new(&scenario).run(&there).unwrap().counts().reused, 2);
}

#[test]
fn every_run_on_a_cluster_starts_and_ends_once_and_a_long_one_shows_its_figures_so_far() {
    let cluster = Cluster::new("--servers 1 --workers 0");
    let (reports, token) = (Arc::new(Mutex::new(Vec::new())), CancellationToken::new());
    let (reported, first_report) = std::sync::mpsc::channel();
    let (noted, cancel) = (reports.clone(), token.clone());
    let there = Options::new().cluster(cluster.test_dir.path("c/cluster.toml"));
    let there = there.cancellation(&token).on_progress(move |progress| {
        let Some(run) = progress.run else { return reported.send(()).unwrap() };
        if let Some(so_far) = run.so_far.filter(|it| run.seed == 9 && it.simulated_ns > 0) {
            assert_eq!((&*so_far.scheme, so_far.seed), (run.scheme, run.seed));
            assert!(progress.fraction > 0.0);
            cancel.cancel();
        }
        if !matches!(run.stage, RunStage::Running(_)) {
            noted.lock().unwrap().push((run.id, run.stage, progress.counts.done));
        }
    });
    let long = r#"schemes = ["dcqcn"]
        seed = 9
        topology = { kind = "star", hosts = 9 }
        reads = [{ servers = 8, clients = 1, count = 100000, within = "500s", bytes = "4MB" }]"#;
    let (short, long): (Scenario, Scenario) = (INCAST.parse().unwrap(), long.parse().unwrap());

    // A run that has ended before the first report is only counted, so the worker comes after that.
    let _worker = std::thread::scope(|scope| {
        let compared = scope.spawn(|| short.compare(&there));
        first_report.recv().unwrap();
        let worker = cluster.start(WORKER);
        compared.join().unwrap().unwrap();
        worker
    });
    let seen = std::mem::take(&mut *reports.lock().unwrap());
    for id in 0..2 {
        let stages = Vec::from_iter(seen.iter().filter(|it| it.0 == id).map(|it| it.1));
        assert_eq!(stages, [RunStage::Started, RunStage::Done]);
    }
    assert_eq!(seen.last().unwrap().2, 2);

    assert!(ComparisonPlan::new(&long, &there).unwrap().simulate().is_err());
    let stopped = [(0, RunStage::Started, 0), (0, RunStage::Interrupted, 0)];
    assert_eq!(*reports.lock().unwrap(), stopped);
}

#[test]
fn a_worker_analyses_a_large_run_and_the_verdict_is_that_of_its_tables() {
    let cluster = Cluster::with_workers(2);
    let many = "--set reads.0.count=1500 --set reads.0.within=100ms --set reads.0.bytes=16KiB";
    cluster.call(&format!("run scenario.toml {many} --seeds 2 --out o")).exits(0);
    for run in cluster.runs() {
        let (bundle, path) = (run.result.unwrap().bundle, cluster.test_dir.path("bundle"));
        cluster.remote.wait(cluster.remote.client.download(bundle, &path)).unwrap();
        assert!(std::fs::read(path).unwrap().windows(10).any(|it| it == b".analysis\0"));
    }
    let read = || ["o/verdict.json", "o/report.html"].map(|it| cluster.test_dir.path(it));
    let read = || read().map(|path| std::fs::read_to_string(path).unwrap());
    let from_analyses = read();
    cluster.test_dir.call("report o").exits(0);
    assert!(read() == from_analyses);
}
