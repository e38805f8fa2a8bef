//! Switches that send CNPs themselves.

use fabric_records::{PortPriorityRow, QpTraceRow};

use crate::harness::{Results, Setup, assert_within, flow};

/// The hosts are nodes 0 to 2.
const FIRST_SWITCH: u32 = 3;

/// Hosts 0 and 1 each send 5 MB to host 2. They congest the first switch, beyond which lies a cable of 200 µs.
/// Every packet beyond 100 kB is signalled.
fn congested_before_a_long_link() -> Setup {
    let links = ["0 3 100Gbps 1us", "1 3 100Gbps 1us", "3 4 100Gbps 200us", "2 4 100Gbps 1us"];
    Setup::graph(3, 2, &links)
        .flows([flow(0, 2, 5_000_000), flow(1, 2, 5_000_000)])
        .scheme("dcqcn")
        .set("switch.buffer", "100MB")
        .set("switch.ecn.kmin", "100kB")
        .set("switch.ecn.kmax", "101kB")
        .set("records.trace_interval", "100ns")
}

fn fast() -> Setup {
    congested_before_a_long_link().set("switch.fast_cnp.enabled", true)
}

fn first_cnp_ns(results: &Results) -> u64 {
    let rows = results.rows::<QpTraceRow>();
    rows.iter().find(|it| &*it.variable == "cnps" && it.value.0 > 0.0).expect("a CNP came").at_ns
}

/// Returns how many CNPs the switches and the NICs have sent, and how many the senders have handled.
fn cnps(results: &Results) -> [u64; 3] {
    let rows = results.rows::<PortPriorityRow>();
    let sent = |by_switch| {
        rows.iter().filter(|it| (it.node >= FIRST_SWITCH) == by_switch).map(|it| it.cnps_sent).sum()
    };
    [sent(true), sent(false), rows.iter().map(|it| it.cnps_handled).sum()]
}

#[test]
fn a_sender_hears_of_congestion_sooner_by_the_round_trip_beyond_the_switch() {
    let (usual, fast) = (congested_before_a_long_link().deliver(), fast().deliver());
    // The queue takes 8 µs to reach Kmin, and the cables and pipelines of the round trip add under 10 µs.
    assert_within(first_cnp_ns(&fast), 8_000..16_000);
    assert_within(first_cnp_ns(&usual) - first_cnp_ns(&fast), 400_000..410_000);
    let peak = |results: &Results| results.ports(FIRST_SWITCH, 4)[0].peak_queue_bytes;
    assert!(peak(&fast) * 5 < peak(&usual), "{} against {}", peak(&fast), peak(&usual));
}

#[test]
fn the_delay_postpones_the_first_cnp_by_as_much() {
    let with = |delay| first_cnp_ns(&fast().set("switch.fast_cnp.delay", delay).deliver());
    assert_within(with("50us") - with("0ns"), 49_900..=50_100);
}

#[test]
fn receivers_send_cnps_only_if_they_are_told_to() {
    let [by_switches, by_nics, handled] = cnps(&fast().deliver());
    assert!(by_switches > 0 && by_nics == 0 && handled == by_switches);
    let both = fast().set("switch.fast_cnp.receivers_too", true);
    let [by_switches, by_nics, handled] = cnps(&both.deliver());
    assert!(by_switches > 0 && by_nics > 0 && handled == by_switches + by_nics);
}

#[test]
fn each_qp_gets_one_cnp_in_an_interval() {
    // Senders that cannot slow down keep the queue beyond Kmax from 10 µs until they have sent all, at 410 µs.
    let deaf = fast().set("scheme.dcqcn.min_rate", "100Gbps").set("switch.alpha", 8);
    for (interval, each) in [("1s", 1), ("150us", 3), ("90us", 5)] {
        let results = deaf.clone().set("switch.fast_cnp.interval", interval).deliver();
        assert_eq!(cnps(&results)[0], 2 * each, "{interval}");
    }
}

#[test]
fn a_scheme_without_cnps_is_not_affected_and_needs_no_other_switches() {
    for scheme in ["pfc-only", "dctcp"] {
        let [off, on] = [congested_before_a_long_link(), fast()].map(|it| it.scheme(scheme));
        assert_eq!(off.deliver().summary().digest, on.deliver().summary().digest);
        assert_eq!(off.experiment().fabric.hardware(), on.experiment().fabric.hardware());
    }
    assert_eq!(fast().experiment().fabric.hardware().needs, ["switches that send CNPs"]);
}

#[test]
#[should_panic(expected = "CNPs would use the lossless priority 3")]
fn cnps_on_a_lossless_priority_are_refused() {
    fast().set("nic.cnp_priority", 3).experiment();
}
