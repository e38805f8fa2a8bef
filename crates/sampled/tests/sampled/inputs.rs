//! What was never validated is unsure, and a gap reaches every metric that it can move.

use fabric_measure::Metric::*;

use crate::gaps::{FLUID, SAMPLED, interval, run, run_under};

const READS: &str = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 2, spines = 2 }
    reads = [{ servers = '8-9', clients = '0', count = 6, every = '2ms', bytes = '256KiB' }]\n";
const FULL: &[&str] = &["engine=sampled", "coverage=100%", "span=3ms"];

#[test]
fn an_input_that_validation_has_not_had_leaves_every_figure_open_and_is_named() {
    for (set, key) in [
        ("scheme.dcqcn.clamp_target=true", "`scheme.dcqcn.clamp_target`"),
        ("nic.send_latency=20us", "`nic.send_latency`"),
        ("switch.buffer=2GB", "`switch.buffer`"),
        ("topology.rate=1600Gbps", "`topology.rate`"),
        ("reads.0.priority=0", "`priority`"),
    ] {
        for engine in [FLUID, SAMPLED, FULL] {
            let outcome = run(READS, &[engine, &[set]].concat());
            let gaps = &outcome.summary.estimation.as_ref().unwrap().gaps;
            assert_eq!(
                gaps.iter().filter(|it| it.reason.contains(key)).count(),
                1,
                "{set}: {gaps:?}"
            );
            assert_eq!(interval(&outcome, ReadP99), [0.0, f64::INFINITY], "{set}");
            assert_eq!(interval(&outcome, PausedShare)[1], 1.0, "{set}");
            for metric in [Overflow, Drops, Undelivered, Deadlocks, PauseFrames] {
                assert_eq!(interval(&outcome, metric)[1], f64::INFINITY, "{set}: {metric}");
            }
        }
    }
}

#[test]
fn a_quantity_between_two_that_validation_has_had_counts_as_one_of_them() {
    for set in [
        "switch.buffer=23MB",
        "topology.rate=300Gbps",
        "topology.length=1m",
        "records.queue_floor=1kB",
    ] {
        let outcome = run(READS, &[FLUID, &[set]].concat());
        assert!(
            interval(&outcome, ReadP99)[1].is_finite(),
            "{set}: {:?}",
            outcome.summary.estimation
        );
    }
}

#[test]
fn a_load_that_can_meet_a_pause_has_no_upper_end_to_its_share_of_time_paused() {
    let text = "topology = { kind = 'clos', hosts_per_leaf = 8, leaves = 4, spines = 2 }
        switch.buffer = '6MB'
        reads = [{ servers = '8-31', clients = '0', bytes = '1MiB', count = 2, every = '10ms' }]
        training = [{ tag = 'ring', ranks = '1,9,17,25', bytes = '1MiB', start = '5ms' }]";
    for engine in [FLUID, SAMPLED] {
        let outcome = run(text, engine);
        let key = fabric_measure::MetricKey::of_load("ring", PausedShare);
        assert_eq!((outcome.metrics.get(&key), interval(&outcome, key)[1]), (Some(0.0), 1.0));
    }
}

#[test]
fn a_lost_cnp_loses_no_data() {
    let text = "topology = { kind = 'star', hosts = 32, rate = '400Gbps' }
        reads = [{ servers = '1-31', clients = '0', bytes = '1MiB', count = 8, every = '20ms' }]
        switch = { buffer = '16MB', alpha = 1 }";
    let [packets, fluid] = [&[], FLUID].map(|it| run(text, it));
    assert_eq!(interval(&fluid, Overflow)[1], f64::INFINITY);
    assert_eq!(interval(&fluid, Undelivered), [0.0; 2]);
    let ([low, high], exact) = (interval(&fluid, ReadP99), packets.metrics.get(ReadP99).unwrap());
    assert!(high.is_finite() && (low..=high).contains(&exact), "{low} to {high} for {exact}");
}

#[test]
fn trimmed_headers_that_can_overflow_are_named_although_senders_have_windows() {
    let text = "seed = 1600700
        profile = 'hpcc-ns3'
        topology = { kind = 'star', hosts = 32, rate = '200Gbps' }
        reads = [{ servers = '2-31', clients = '0,1', count = 4, bytes = '1MiB', within = '2ms' }]
        priorities.lossless = []
        nic.recovery = 'selective-repeat'
        switch = { trimming.enabled = true, buffer = '32MB', latency = '700ns' }";
    assert!(run_under("dctcp", text, &[]).metrics.get(Overflow) > Some(0.0));
    let gaps = run_under("dctcp", text, FLUID).summary.estimation.unwrap().gaps;
    assert!(gaps.iter().any(|it| it.reason.contains("trimmed headers")), "{gaps:?}");
}
