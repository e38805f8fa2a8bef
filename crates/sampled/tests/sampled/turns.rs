//! What a sampled run does for an executor whose cores others want too.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use fabric_engine::{CheckpointFolder, CheckpointStore, Checkpoints, Observer};
use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_records::Engine;
use fabric_sampled::{Error, Sample, WindowExecutor, WindowTask};

use crate::runs::{Means, run};

const FULL: [&str; 3] = ["engine=sampled", "coverage=100%", "span=500us"];

/// Has no core for any window. It stops the run once the pass waits, or has ended.
#[derive(Default)]
struct Busy {
    given: AtomicUsize,
    has_pass_ended: AtomicBool,
    should_stop: AtomicBool,
}

impl WindowExecutor for Busy {
    fn set_pass_waiting(&self, _: bool) {
        self.should_stop.store(true, Relaxed);
    }

    fn pass_has_ended(&self) {
        self.has_pass_ended.store(true, Relaxed);
    }

    fn backlog(&self) -> usize {
        // A span's thread must have the time to arrive.
        std::thread::sleep(Duration::from_millis(20));
        self.given.load(Relaxed)
    }

    fn run(&self, _: &WindowTask, _: &Experiment, is_over: &AtomicBool) -> Result<Sample, Error> {
        self.given.fetch_add(1, Relaxed);
        while !is_over.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Err(fabric_engine::Error::StoppedInWindow.into())
    }
}

#[test]
fn a_pass_does_not_run_ahead_of_spans_that_have_no_core_and_saves_no_checkpoint_without_work() {
    let (busy, folder) = (&Busy::default(), tempfile::tempdir().unwrap());
    let (store, interval) = (&CheckpointFolder::of(folder.path()), Some(Duration::ZERO));
    let checkpoints = Some(Checkpoints { store, key: "test", interval });
    let should_stop = Some(&busy.should_stop);
    let means = Means { executor: Some(busy), should_stop, checkpoints, ..Means::default() };

    assert!(run(&FULL, &means).summary.can_resume());
    assert!(!busy.has_pass_ended.load(Relaxed) && busy.given.load(Relaxed) >= 6);
    assert!(store.published().is_empty());
}

/// Notes how many simulations had begun when the run said that it needs no more windows.
#[derive(Default)]
struct Witness {
    simulations: AtomicUsize,
    when_windows_ended: AtomicUsize,
}

impl Observer for Witness {
    fn restart(&self) {
        self.simulations.fetch_add(1, Relaxed);
    }

    fn reach(&self, _: Time) {}

    fn observe(&self, _: &[&[Record]]) {}

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore(&self, _: &[u8]) {}
}

impl WindowExecutor for Witness {
    fn windows_have_ended(&self) {
        self.when_windows_ended.store(self.simulations.load(Relaxed), Relaxed);
    }

    fn run(
        &self,
        task: &WindowTask,
        experiment: &Experiment,
        stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        task.run(experiment, 1, stop)
    }
}

#[test]
fn an_executor_hears_that_the_windows_have_ended_before_the_run_goes_on_with_packets() {
    let witness = &Witness::default();
    let unsure = ["engine=sampled", "coverage=10%", "max_exact_work=20e9", "nic.repace=false"];
    let means = Means { executor: Some(witness), observer: Some(witness), ..Means::default() };
    assert_eq!(run(&unsure, &means).summary.basis(), Engine::Packet);
    assert_eq!(
        [&witness.when_windows_ended, &witness.simulations].map(|it| it.load(Relaxed)),
        [1, 2]
    );
}

/// Holds the pass up once, and stops the run when the pass has ended.
#[derive(Default)]
struct Late {
    was_held_up: AtomicBool,
    should_stop: AtomicBool,
}

impl Observer for Late {
    fn restart(&self) {}

    fn reach(&self, _: Time) {
        if !self.was_held_up.swap(true, Relaxed) {
            std::thread::sleep(Duration::from_millis(2100));
        }
    }

    fn observe(&self, _: &[&[Record]]) {}

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore(&self, _: &[u8]) {}
}

impl WindowExecutor for Late {
    fn pass_has_ended(&self) {
        self.should_stop.store(true, Relaxed);
    }

    fn run(
        &self,
        task: &WindowTask,
        experiment: &Experiment,
        stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        task.run(experiment, 1, stop)
    }
}

#[test]
fn a_run_that_is_stopped_among_its_windows_does_not_repeat_the_end_of_its_pass() {
    let (late, folder, sets) =
        (&Late::default(), tempfile::tempdir().unwrap(), ["engine=sampled", "coverage=30%"]);
    let (store, interval) = (&CheckpointFolder::of(folder.path()), Some(Duration::MAX));
    let checkpoints = Some(Checkpoints { store, key: "test", interval });
    let (executor, observer, should_stop) =
        (Some(late as _), Some(late as _), Some(&late.should_stop));
    let stopped =
        run(&sets, &Means { executor, observer, should_stop, checkpoints, ..Means::default() });
    assert!(stopped.summary.can_resume());

    let [resumed, whole] = [checkpoints, None]
        .map(|checkpoints| run(&sets, &Means { checkpoints, ..Means::default() }));
    assert_eq!(resumed.summary.resumed_from_ns, Some(whole.summary.simulated_time_ns));
    assert_eq!((resumed.summary.digest, resumed.metrics), (whole.summary.digest, whole.metrics));
}

#[test]
fn samples_of_any_size_are_kept_beside_the_checkpoints() {
    let folder = tempfile::tempdir().unwrap();
    let checkpoints =
        Checkpoints { store: &CheckpointFolder::of(folder.path()), key: "test", interval: None };
    let samples = Vec::from_iter((0..3_000_000_u32).flat_map(u32::to_le_bytes));
    checkpoints.write_annex(&samples).unwrap();
    assert!(checkpoints.read_annex() == Some(samples));
}

/// Notes how many checkpoints it had when it was told that no more will come.
struct Counting(CheckpointFolder, [AtomicUsize; 2]);

impl CheckpointStore for Counting {
    fn put(&self, hash: blake3::Hash, bytes: &[u8]) -> std::io::Result<()> {
        self.0.put(hash, bytes)
    }

    fn get(&self, hash: blake3::Hash) -> std::io::Result<Vec<u8>> {
        self.0.get(hash)
    }

    fn publish(
        &self,
        checkpoints: &[blake3::Hash],
        needed: &[blake3::Hash],
    ) -> std::io::Result<()> {
        self.1[0].fetch_add(1, Relaxed);
        self.0.publish(checkpoints, needed)
    }

    fn published(&self) -> Vec<blake3::Hash> {
        self.0.published()
    }

    fn run_is_past_checkpoints(&self) {
        self.1[1].store(self.1[0].load(Relaxed), Relaxed);
    }
}

#[test]
fn a_store_is_told_when_it_has_a_runs_last_checkpoint() {
    for engine in ["engine=packet", "engine=fluid"] {
        let folder = tempfile::tempdir().unwrap();
        let store = &Counting(CheckpointFolder::of(folder.path()), Default::default());
        let checkpoints = Some(Checkpoints { store, key: "test", interval: Some(Duration::ZERO) });
        run(&[engine], &Means { checkpoints, ..Means::default() });
        let [all, when_told] = store.1.each_ref().map(|it| it.load(Relaxed));
        assert!(all > 0 && when_told == all, "{engine}: {when_told} of {all}");
    }
}
