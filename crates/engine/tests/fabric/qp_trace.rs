//! What a run records about the rate and the state of its traced QPs.

use std::collections::BTreeSet;

use fabric_engine::Placement;
use fabric_model::schemes::AnyScheme;
use fabric_records::QpTraceRow;

use crate::harness::{Setup, assert_within, flow};

fn values(rows: &[QpTraceRow], variable: &str) -> Vec<f64> {
    rows.iter().filter(|row| &*row.variable == variable).map(|row| row.value.0).collect()
}

fn pairs(setup: &Setup) -> BTreeSet<(u32, u32)> {
    setup.deliver().rows::<QpTraceRow>().iter().map(|row| (row.src, row.dst)).collect()
}

#[test]
fn every_scheme_is_traced_to_its_last_byte_without_changing_the_run() {
    for scheme in AnyScheme::all() {
        let setup = || {
            Setup::incast(24, 1_000_000).scheme(scheme.name()).set("nic.window_counts", "payload")
        };
        let (default, all) =
            (setup().deliver(), setup().set("records.trace_from", "[0, 1, 2, 3, 4]").deliver());
        assert_eq!(default.summary().digest, all.summary().digest, "{}", scheme.name());

        let rows = default.rows::<QpTraceRow>();
        assert!(rows.len() < all.rows::<QpTraceRow>().len());
        assert_eq!(values(&rows, "sent_bytes").last(), Some(&1e6), "{}", scheme.name());
        let own = match scheme.name() {
            "dcqcn" | "dcqcn-paper" | "dcqcn-window" | "dctcp" => "alpha",
            "hpcc" | "hpcc-pint" => "utilisation",
            "timely" => "rtt_gradient",
            "doca-rtt" => "probe_rtt_ns",
            "swift" => "target_delay_ns",
            "powertcp" => "normalised_power",
            "nscc" => "average_queueing_delay_ns",
            "credit" | "rccc" => "granted_bytes",
            _ => "rate_bps",
        };
        assert!(!values(&rows, own).is_empty(), "{} has no {own}", scheme.name());
    }
}

#[test]
fn dcqcns_first_cut_follows_a_cnp_and_about_halves_the_rate() {
    // A row has the time of the last event in its interval, so only a short interval gives exact times.
    let setup = Setup::incast(4, 3_000_000).scheme("dcqcn").set("records.trace_interval", "100ns");
    let rows = setup.deliver().rows::<QpTraceRow>();
    let second_ns =
        |variable| rows.iter().filter(|it| &*it.variable == variable).nth(1).unwrap().at_ns;

    assert_within(second_ns("rate_bps") - second_ns("cnps"), 0..=4_000);
    assert_within(values(&rows, "rate_bps")[1], 50e9..52e9);
}

#[test]
fn the_trace_is_the_same_on_any_number_of_threads() {
    let setup = Setup::incast(6, 1_000_000).scheme("hpcc").set("records.trace_from", "[1, 2, 3]");
    let rows = |threads| setup.run_on(&Placement::Threads(threads)).rows::<QpTraceRow>();
    assert_eq!(rows(1), rows(3));
}

#[test]
fn a_sender_of_the_largest_incast_is_traced_unless_others_are_named() {
    let setup = || {
        let flows = [(0, 5, 90_000), (1, 6, 10_000), (2, 6, 20_000), (2, 5, 9_000), (3, 6, 10_000)];
        Setup::star(7).flows(flows.map(|(src, dst, bytes)| flow(src, dst, bytes)))
    };
    assert_eq!(pairs(&setup()), [(2, 6)].into());
    assert_eq!(pairs(&setup().set("records.trace_from", "[2]")), [(2, 5), (2, 6)].into());
    assert_eq!(pairs(&setup().set("records.trace_to", "[5]")), [(0, 5), (2, 5)].into());
}

#[test]
fn a_qp_that_is_closed_after_its_message_keeps_its_whole_trace() {
    let setup = Setup::star(2).set("nic.qps", "per-message").set("nic.window_counts", "payload");
    let rows = setup.flows([flow(0, 1, 100_000), flow(0, 1, 7)]).deliver().rows::<QpTraceRow>();
    assert_eq!(values(&rows, "sent_bytes").last(), Some(&1e5));
}

#[test]
fn a_long_trace_is_sampled_ever_less_often_unless_an_interval_is_set() {
    let samples = |setup: Setup| values(&setup.deliver().rows(), "sent_bytes").len();
    let long = || Setup::star(2).scheme("hpcc").flows([flow(0, 1, 100_000_000)]);
    assert_within(samples(long()), 1_000..1_500);
    assert_within(samples(long().set("records.trace_interval", "1us")), 6_000..9_000);
}
