//! How many steps a diagnosis takes, which unlike its time is the same on every machine.

use std::sync::atomic::{AtomicU64, Ordering};

use fabric_measure::Setup;
use fabric_records::{MessageRow, Outcome, Run, RunWriter, Status, Summary, Via};

/// The steps of all walks in this process. Only one test here may therefore diagnose a run.
static STEPS: AtomicU64 = AtomicU64::new(0);

pub(super) fn count_step() {
    STEPS.fetch_add(1, Ordering::Relaxed);
}

#[test]
fn a_backlog_is_followed_once_however_many_of_its_messages_are_sampled() {
    const MESSAGES: u64 = 10_000;
    let scenario = "schemes = ['pfc-only']
        topology = { kind = 'star', hosts = 2 }
        requirements.slowdown_p50 = 'under 2x'";
    let mut summary = Summary {
        status: Status::Finished,
        scheme: "pfc-only".into(),
        seed: 1,
        simulated_time_ns: (MESSAGES + 20) * 82_000,
        ..Summary::default()
    };
    (summary.messages.total, summary.messages.delivered) = (MESSAGES, MESSAGES);
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path().join("run");
    let writer = RunWriter::create(&dir, &summary, scenario).unwrap();
    // A message takes about 82 µs to send, and each finds nine before it.
    for id in 0..MESSAGES {
        let row = MessageRow {
            id,
            src: 0,
            dst: 1,
            bytes: 1_000_000,
            priority: 3,
            tag: "flows".into(),
            connection: Some(0),
            sequence: Some(id),
            start_ns: Some(id * 82_000),
            delivered_ns: Some((id + 10) * 82_000),
            acked_ns: Some((id + 10) * 82_000 + 3_000),
            ideal_ns: 88_000,
            outcome: Outcome::Delivered,
            via: Via::Network,
            ready_ns: None,
            cleared_ns: None,
            failed_ns: None,
        };
        writer.push(row).unwrap();
    }
    writer.finish(&summary).unwrap();
    let run = Run::open(&dir).unwrap();
    let (records, setup) = (fabric_records::Records::read(&run).unwrap(), Setup::of(&run).unwrap());
    crate::Explanation::with_measures(&summary, &records, Some(&setup)).unwrap();
    let steps = STEPS.load(Ordering::Relaxed);
    assert!((MESSAGES / 2..2 * MESSAGES).contains(&steps), "{steps} steps");
}
