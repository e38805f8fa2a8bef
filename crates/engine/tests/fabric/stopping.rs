//! A run stops soon although its epochs or its checkpoint's log are long, and goes on to the same result.

use std::sync::atomic::{AtomicBool, Ordering};

use fabric_engine::{CheckpointFolder, Checkpoints, Placement, RunControl, RunOutput};
use fabric_model::Experiment;
use fabric_records::{IncastRow, MessageRow, Run, RunWriter, Summary};
use tempfile::TempDir;

use crate::harness::{Setup, flow};

/// Four hosts send to a fifth for several epochs. Two more hosts, at `idle_rate`, send nothing.
fn incast_beside_idle_hosts(idle_rate: &str) -> Setup {
    let rate = |host| if host < 5 { "100Gbps" } else { idle_rate };
    let links = Vec::from_iter((0..7).map(|host| format!("{host} 7 {} 10ns", rate(host))));
    Setup::graph(7, 1, &links)
        .set("packet.payload", "256B")
        .set("switch.buffer", "1GB")
        .flows((0..4).map(|src| flow(src, 4, 1_000_000).start_ns(7_000 * u64::from(src))))
}

/// A run whose attempts share their checkpoints. Each attempt writes a folder of its own.
struct Resumable {
    experiment: Experiment,
    folder: TempDir,
}

impl Resumable {
    fn of(setup: &Setup) -> Self {
        Self { experiment: setup.experiment(), folder: TempDir::new().unwrap() }
    }

    /// Makes an attempt that is stopped at its first barrier with this much `progress`. With `None`,
    /// it is stopped before it begins.
    fn stop_at(&self, progress: Option<f64>) -> Run {
        let dir = TempDir::new_in(&self.folder).unwrap().keep().join("run");
        let summary = fabric_engine::initial_summary(&self.experiment, "test", "pfc-only");
        let output = RunOutput { writer: RunWriter::create(&dir, &summary, "").unwrap(), summary };
        let should_stop = &AtomicBool::new(progress.is_none());
        let on_progress = &|share| should_stop.store(Some(share) >= progress, Ordering::Relaxed);
        let store = &CheckpointFolder::of(self.folder.path());
        fabric_engine::run_with_checkpoints(
            &self.experiment,
            &Placement::Threads(1),
            output,
            &RunControl { on_progress, should_stop },
            Checkpoints { store, key: "key", interval: None },
        )
        .unwrap();
        Run::open(&dir).unwrap()
    }
}

#[test]
fn a_run_whose_hosts_can_send_many_packets_stops_within_an_epoch_and_goes_on_to_the_same_result() {
    let setup = incast_beside_idle_hosts("100Tbps");
    let (resumable, mut stopped_ns) = (Resumable::of(&setup), Vec::new());
    let run = loop {
        let run = resumable.stop_at(Some(0.0));
        if !run.summary.can_resume() {
            break run;
        }
        stopped_ns.push(run.summary.simulated_time_ns);
    };

    assert_eq!(stopped_ns[..4], [0, 50_000, 100_000, 150_000]);
    let whole = setup.deliver();
    assert_eq!(run.summary.digest, whole.summary().digest);
    // With slow idle hosts, the only barriers are those that end epochs.
    let plain = incast_beside_idle_hosts("100Gbps").deliver();
    assert_eq!(run.summary.simulated_time_ns, plain.summary().simulated_time_ns);
    let messages: Vec<MessageRow> = run.rows().unwrap().map(Result::unwrap).collect();
    assert_eq!(messages, plain.rows());
    let readings: Vec<IncastRow> = run.rows().unwrap().map(Result::unwrap).collect();
    assert!(!readings.is_empty());
    assert_eq!(readings, plain.rows());
}

#[test]
fn barriers_that_follow_the_wall_time_change_neither_the_result_nor_the_reports_of_progress() {
    let (setup, plain) = (incast_beside_idle_hosts("100Tbps"), incast_beside_idle_hosts("100Gbps"));
    let whole = setup.deliver();
    for script in [vec![1], vec![3], vec![1, 4, 2]] {
        let run = setup.run_on(&Placement::ScriptedThreadCounts(script));
        assert_eq!(run.summary().digest, whole.summary().digest);
        assert_eq!(run.messages(), whole.messages());
    }
    assert_eq!(whole.messages(), plain.deliver().messages());
    assert_eq!(setup.progress().len(), plain.progress().len());
}

#[test]
fn a_run_is_refused_for_its_bound_at_the_end_of_an_epoch_however_many_barriers_that_has() {
    let rate = |host| if host < 257 { "100Gbps" } else { "100Tbps" };
    let links = Vec::from_iter((0..287).map(|host| format!("{host} 287 {} 1us", rate(host))));
    let setup = Setup::graph(287, 1, &links)
        .set("switch.buffer", "28MB")
        .set("switch.headroom", "80kB")
        .set("watchdog.bound", "57us")
        .flows((1..257).map(|src| flow(src, 0, 2_000_000)));
    let [whole, cut] = [Placement::Threads(1), Placement::ScriptedThreadCounts(vec![1, 2])]
        .map(|placement| setup.run_on(&placement).summary().clone());
    assert_eq!(whole.reason.as_deref(), Some("bound_too_tight"));
    assert_eq!(whole.simulated_time_ns % 100_000, 0);
    assert_eq!(cut.digest, whole.digest);
}

#[test]
fn a_run_that_is_stopped_as_it_resumes_does_not_read_all_of_a_long_log_and_keeps_its_checkpoint() {
    let load = "hosts = 'all', bytes = '1kB', load = 0.5, duration = '8ms'";
    let setup = Setup::star(4).load("background", load);
    let resumable = Resumable::of(&setup);
    let stopped_ns = resumable.stop_at(Some(0.9)).summary.simulated_time_ns;

    let stopped_again = resumable.stop_at(None).summary;
    assert_eq!(stopped_again.reason.as_deref(), Some(Summary::INTERRUPTED));
    assert_eq!(stopped_again.messages.total, 0);

    let ended = resumable.stop_at(Some(2.0)).summary;
    assert!(ended.resumed_from_ns >= Some(stopped_ns));
    assert_eq!(ended.digest, setup.run().summary().digest);
}

#[test]
fn a_run_whose_hosts_only_await_news_of_its_last_acks_has_finished() {
    let setup = Setup::star(4)
        .set("topology.delay", "25us")
        .set("dependencies.receiver_learns", "at-ack")
        .load("training", "ranks = '0-3', bytes = '64KiB'");
    let whole = setup.deliver();
    let mut acked_ns = Vec::from_iter(whole.messages().iter().filter_map(|it| it.acked_ns));
    acked_ns.sort_unstable();
    let until = |ns: u64| setup.clone().set("until", format!("{ns}ns"));
    let last_ns = *acked_ns.last().unwrap();
    assert_eq!(until(last_ns + 1).deliver().summary().digest, whole.summary().digest);
    // Between two steps every rank awaits such news too, but has more to send.
    for ns in [acked_ns[0] + 5_000, last_ns - 1] {
        let stopped = until(ns).run();
        assert_eq!(stopped.summary().reason.as_deref(), Some(Summary::TIME_LIMIT));
        assert_eq!(stopped.summary().simulated_time_ns, ns);
    }
}
