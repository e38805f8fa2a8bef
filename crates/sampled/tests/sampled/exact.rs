//! A sampled run that ends unsure goes on with every packet.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use fabric_engine::{CheckpointFolder, Checkpoints, Observer};
use fabric_model::Experiment;
use fabric_model::record::Record;
use fabric_model::units::Time;
use fabric_records::Engine;
use fabric_sampled::{Error, Sample, WindowExecutor, WindowTask};

use crate::runs::{Means, Outcome, run};

const GOES_ON: [&str; 3] = ["engine=sampled", "coverage=10%", "max_exact_work=20e9"];

/// Estimates have not been validated with this setting, so no time has a bound.
const GAP: &str = "nic.repace=false";

fn run_with(sets: &[&str], means: &Means<'_>) -> Outcome {
    run(&[&GOES_ON, sets].concat(), means)
}

#[test]
fn an_unsure_run_becomes_the_packet_run() {
    let [sampled, packets] = [run_with(&[GAP], &Means::default()), run(&[GAP], &Means::default())];
    assert_eq!(sampled.summary.basis(), Engine::Packet);
    assert_eq!(sampled.summary.digest, packets.summary.digest);
    assert_eq!((sampled.metrics, sampled.sources), (packets.metrics, packets.sources));
}

#[test]
fn an_estimate_stands_if_it_surely_passes_or_packets_are_too_much_work() {
    for sets in [&[][..], &[GAP, "max_exact_work=1e5"]] {
        assert_eq!(run_with(sets, &Means::default()).summary.basis(), Engine::Sampled, "{sets:?}");
    }
    let only_unsure = run_with(&["requirements.last_delivery=under 20ms"], &Means::default());
    assert_eq!(only_unsure.summary.basis(), Engine::Packet);
}

#[test]
fn packets_confirm_a_failure_that_is_only_estimated() {
    let fails = "requirements.last_delivery=under 1ms";
    let estimate = run_with(&[fails, "max_exact_work=0"], &Means::default());
    assert!(crate::gaps::interval(&estimate, fabric_measure::Metric::LastDelivery)[0] > 1e6);
    assert_eq!(run_with(&[fails], &Means::default()).summary.basis(), Engine::Packet);
}

/// Counts the windows that a run asks for.
#[derive(Default)]
struct WindowCounter(AtomicUsize);

impl WindowExecutor for WindowCounter {
    fn run(
        &self,
        task: &WindowTask,
        experiment: &Experiment,
        should_stop: &AtomicBool,
    ) -> Result<Sample, Error> {
        self.0.fetch_add(1, Relaxed);
        task.run(experiment, 1, should_stop)
    }
}

/// Returns how many windows a run has, and what its figures rest on.
fn windows_and_basis(sets: &[&str]) -> (usize, Engine) {
    let counter = WindowCounter::default();
    let outcome = run_with(sets, &Means { executor: Some(&counter), ..Means::default() });
    (counter.0.into_inner(), outcome.summary.basis())
}

#[test]
fn a_run_that_no_window_could_make_sure_goes_on_without_the_windows_after_its_pass() {
    let many_reads = "reads.0.count=100";
    for open in
        [GAP, "requirements.bus_bandwidth=over 900GB/s", "requirements.paused_share=under 99%"]
    {
        let (of_estimate, _) = windows_and_basis(&[many_reads, open, "max_exact_work=0"]);
        let (windows, basis) = windows_and_basis(&[many_reads, open]);
        assert!(windows < of_estimate && basis == Engine::Packet, "{open}: {windows} windows");
    }
}

#[test]
fn a_run_keeps_its_windows_if_they_may_show_a_miss() {
    let (fails, overflows) = ("requirements.bus_bandwidth=over 900GB/s", "priorities.lossless=[]");
    let sets = [fails, overflows, "switch.buffer=1MB"];
    let of_estimate = windows_and_basis(&[&sets[..], &["max_exact_work=0"]].concat());
    assert_eq!(windows_and_basis(&sets), of_estimate);
}

#[test]
fn a_condensed_run_that_goes_on_to_packets_keeps_the_samples_of_its_incasts() {
    let sets = [GAP, "records.max_slice_rows=200"];
    let [sampled, packets] = [run_with(&sets, &Means::default()), run(&sets, &Means::default())];
    assert!(packets.summary.condensed.is_some());
    assert_eq!(sampled.queue_rows, packets.queue_rows);
}

/// Cancels a run 5 ms into its second simulation.
#[derive(Default)]
struct Canceller {
    simulations: AtomicUsize,
    should_stop: AtomicBool,
}

impl Observer for Canceller {
    fn restart(&self) {
        self.simulations.fetch_add(1, Relaxed);
    }

    fn reach(&self, now: Time) {
        let is_due = self.simulations.load(Relaxed) == 2 && now.as_nanos() >= 5_000_000;
        self.should_stop.fetch_or(is_due, Relaxed);
    }

    fn observe(&self, _: &[&[Record]]) {}

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore(&self, _: &[u8]) {}
}

#[test]
fn a_run_that_is_stopped_in_its_packet_run_resumes_there_without_another_estimate() {
    let (folder, [first, second]) = (tempfile::tempdir().unwrap(), <[Canceller; 2]>::default());
    let (store, interval) = (&CheckpointFolder::of(folder.path()), Some(Duration::from_secs(3600)));
    let checkpoints = Some(Checkpoints { store, key: "test", interval });
    let [stopped, resumed] = [&first, &second].map(|it| {
        let should_stop = Some(&it.should_stop);
        let means = Means { checkpoints, observer: Some(it), should_stop, ..Means::default() };
        run_with(&[GAP], &means).summary
    });
    assert!(stopped.can_resume() && stopped.sampling.is_none());
    assert!(resumed.resumed_from_ns >= Some(5_000_000));
    assert_eq!(second.simulations.into_inner(), 1);
    assert_eq!(resumed.digest, run(&[GAP], &Means::default()).summary.digest);
}
