//! `powertcp` against figures from its authors' simulator. `validation/schemes.md` has them all.

use std::path::Path;

use fabric_records::{MessageRow, Run};

use crate::harness::TestDir;

/// The settings of the authors' burst experiment, where they differ from those of HPCC's ns-3.
const SETTINGS: &str = "--profile hpcc-ns3 --scheme powertcp --set packet.ack=46B \
    --set nic.repace=true --set telemetry.sent_unit=128B --set telemetry.queue_unit=80B \
    --set scheme.powertcp.min_rate=100Mbps";

/// The time in microseconds of each flow of up to `max_bytes`, in order.
fn flow_times(case: &str, flows: &str, max_bytes: u64) -> Vec<f64> {
    let (test_dir, cases) =
        (TestDir::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../validation"));
    for name in ["topology.txt", flows] {
        test_dir.write(name, std::fs::read(cases.join(case).join(name)).unwrap());
    }
    test_dir
        .call(&format!("run --topology topology.txt --flows {flows} {SETTINGS} --out out"))
        .exits(0);
    let run = Run::find(&test_dir.path("out")).unwrap().remove(0);
    let rows = run.rows::<MessageRow>().unwrap().map(Result::unwrap);
    let time = |it: MessageRow| (it.acked_ns.unwrap() - it.start_ns.unwrap()) as f64 / 1e3;
    let mut times = Vec::from_iter(rows.filter(|it| it.bytes <= max_bytes).map(time));
    times.sort_by(f64::total_cmp);
    times
}

#[test]
fn sixteen_senders_take_as_long_on_average_as_in_the_authors_simulator() {
    let times = flow_times("incast-16", "flows.txt", u64::MAX);
    let mean = times.iter().sum::<f64>() / times.len() as f64;
    assert!((mean / 1396.07 - 1.0).abs() < 0.015, "{mean}");
}

/// A sender that ignored its first ACK had 219 µs here.
#[test]
fn short_flows_among_incasts_have_a_tail_within_a_quarter_of_the_authors() {
    let times = flow_times("fat320-hadoop-50-incast", "flows.txt.gz", 10_000);
    let p99 = times[(times.len() * 99).div_ceil(100) - 1];
    assert!((p99 / 118.72 - 1.0).abs() < 0.25, "{p99}");
}
