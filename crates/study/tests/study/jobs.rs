//! What a job's key depends on, what a job can reach, and what the local runner remembers.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use fabric_records::Run;
use fabric_scenario::Loader;
use fabric_study::{Job, JobFactory};

use super::*;

const LISTED: &str = r#"
topology = { kind = "star", hosts = 3 }
flows = [{ file = "flows.csv" }]
"#;

fn test_dir_with_flows(bytes: u64) -> TestDir {
    let test_dir = TestDir::with(LISTED);
    test_dir.write("flows.csv", &format!("src,dst,bytes,start_ns\n0,1,{bytes},0\n"));
    test_dir
}

fn job(test_dir: &TestDir, sets: &[&str], seed: u64) -> Job {
    JobFactory::default().job(&test_dir.scenario(sets), "dcqcn", seed)
}

fn batch(jobs: impl IntoIterator<Item = Job>) -> Batch {
    Batch { jobs: jobs.into_iter().map(|job| (job, vec![])).collect(), ..Batch::default() }
}

#[test]
fn jobs_that_share_their_text_are_those_that_are_made_one_by_one() {
    let scenario = test_dir_with_flows(5000).scenario(&[]);
    for seeds in [0..12, 98..103, 1 << 40..(1 << 40) + 5] {
        for job in JobFactory::default().jobs(&scenario, "dcqcn", seeds) {
            let alone = JobFactory::default().job(&scenario, "dcqcn", job.seed);
            assert_eq!((job.key(), &*job.scenario), (alone.key(), &*alone.scenario));
        }
    }
}

#[test]
fn a_key_follows_the_inputs_and_not_where_or_how_they_were_written() {
    let (here, there, other) =
        (test_dir_with_flows(5000), test_dir_with_flows(5000), test_dir_with_flows(6000));
    let key = job(&here, &["switch.buffer=8MB"], 1).key();

    assert_eq!(job(&there, &["switch.buffer=8000kB"], 1).key(), key);
    assert_ne!(job(&here, &["switch.buffer=9MB"], 1).key(), key);
    assert_ne!(job(&here, &["switch.buffer=8MB"], 2).key(), key);
    assert_ne!(job(&other, &["switch.buffer=8MB"], 1).key(), key);
}

#[test]
fn a_job_runs_where_its_files_never_were() {
    let sent = serde_json::to_string(&job(&test_dir_with_flows(5000), &[], 1)).unwrap();
    let (outcomes, _) = run(
        &TestDir::with("").runner(Retention::Metrics),
        &batch([serde_json::from_str(&sent).unwrap()]),
    );
    assert_eq!(outcomes[0].measured().unwrap().summary.messages.delivered_bytes, 5000);
}

#[test]
fn a_job_cannot_name_a_file_on_the_machine_that_runs_it() {
    let test_dir = test_dir_with_flows(5000);
    let secret = test_dir.0.path().join("flows.csv");
    for path in [secret.to_str().unwrap(), "Cargo.toml", "../study/Cargo.toml"] {
        let mut job = job(&test_dir, &[], 1);
        job.scenario = job.scenario.replace("input-1.csv", path).into();
        let error = job.load().unwrap_err().to_string();
        assert!(error.contains("is not one of the attached files"), "{error}");
    }
}

#[test]
fn jobs_from_one_loader_share_their_files() {
    let (test_dir, loader, factory) =
        (test_dir_with_flows(5000), Loader::default(), JobFactory::default());
    let [a, b] = ["topology.hosts=3", "topology.hosts=4"]
        .map(|set| factory.job(&loader.load(&test_dir.request(&[set])).unwrap(), "hpcc", 1));
    assert_ne!(a.key(), b.key());
    assert!(std::ptr::eq(a.files["input-1.csv"].contents(), b.files["input-1.csv"].contents()));
}

#[test]
fn a_run_is_done_once_however_often_it_is_asked_for() {
    let test_dir = TestDir::with(INCAST);
    let (first, _) = run(
        &test_dir.runner(Retention::Metrics),
        &batch([1, 2, 1].map(|it| job(&test_dir, &[], it))),
    );
    assert_eq!(first[0], first[2]);

    let (second, progress) = run(
        &test_dir.runner(Retention::Metrics),
        &batch([1, 2, 3].map(|it| job(&test_dir, &[], it))),
    );
    assert_eq!(first[..2], second[..2]);
    assert_eq!((progress.done, progress.reused), (3, 2));
}

#[test]
fn an_interrupted_run_is_not_remembered_as_done() {
    let test_dir = TestDir::with(INCAST);
    let (runner, batch) = (test_dir.runner(Retention::Records), batch([job(&test_dir, &[], 1)]));
    let (outcomes, _) = run_until(&runner, &batch, |progress| progress.running == 1);
    assert_eq!(outcomes, [Outcome::Pending]);

    let (outcomes, progress) = run(&runner, &batch);
    assert_eq!((progress.done, progress.reused), (1, 0));
    let kept = Run::open(&runner.folder(batch.jobs[0].0.key())).unwrap();
    assert_eq!(kept.summary, outcomes[0].measured().unwrap().summary);
}

#[test]
fn a_run_that_ended_as_its_command_was_lost_is_done_again_only_if_it_is_damaged() {
    let test_dir = TestDir::with(INCAST);
    let (runner, batch) = (test_dir.runner(Retention::Records), batch([job(&test_dir, &[], 1)]));
    let (first, _) = run(&runner, &batch);
    let folder = runner.folder(batch.jobs[0].0.key());
    let lose = |path| std::fs::remove_file(path).unwrap();

    lose(folder.with_extension("json"));
    assert_eq!(run(&runner, &batch).0, first, "even the time at which it began is the same");

    lose(folder.with_extension("json"));
    lose(folder.join("messages.parquet"));
    let (again, _) = run(&runner, &batch);
    assert_eq!(again[0].measured().unwrap().metrics, first[0].measured().unwrap().metrics);
}

#[test]
fn figures_that_other_code_has_measured_are_taken_again_without_a_simulation() {
    let test_dir = TestDir::with(INCAST);
    let (runner, batch) = (test_dir.runner(Retention::Records), batch([job(&test_dir, &[], 1)]));
    let (first, _) = run(&runner, &batch);
    let mut other = first[0].measured().unwrap().clone();
    (other.measuring, other.metrics) = (Some("another".into()), Default::default());
    let stored = fabric_records::add_checksum(&serde_json::to_vec(&other).unwrap());
    let path = runner.folder(batch.jobs[0].0.key()).with_extension("json");
    std::fs::write(&path, stored).unwrap();
    assert_eq!(fabric_study::MeasuredRun::read_stored(&path).unwrap(), other);

    assert_eq!(run(&runner, &batch).0, first, "even the time at which it began is the same");
}

#[test]
fn a_run_whose_scenario_is_changed_while_it_is_simulated_leaves_no_result() {
    let test_dir = TestDir::with(INCAST);
    let batch = batch([job(&test_dir, &["reads.0.bytes=10MB"], 1)]);
    let runner = test_dir.runner(Retention::Metrics);
    let folder = runner.folder(batch.jobs[0].0.key());
    let (was_under_way, outcomes) = std::thread::scope(|scope| {
        let run = scope.spawn(|| {
            runner.run(&batch, &BatchControl { on_progress: &|_| (), should_stop: &Arc::default() })
        });
        let append =
            || File::options().append(true).open(folder.join("scenario.toml"))?.write_all(b"\n");
        while append().is_err() && !run.is_finished() {
            std::thread::yield_now();
        }
        (Run::open_unverified(&folder).is_ok_and(|it| it.summary.can_resume()), run.join().unwrap())
    });

    // On a busy machine the run may end before it is caught.
    if was_under_way {
        assert!(outcomes.unwrap_err().to_string().contains("scenario.toml"));
        assert!(!folder.with_extension("json").exists());
    }
    assert!(run(&runner, &batch).0[0].measured().is_some());
}

#[test]
fn two_commands_cannot_use_one_store() {
    let test_dir = TestDir::with(INCAST);
    let _first = test_dir.runner(Retention::Metrics);
    assert!(
        LocalRunner::open(&test_dir.0.path().join("runs"), Scheduler::new(1), Retention::Metrics)
            .is_err()
    );
}
