//! A message on an empty fabric takes exactly what its frames, cables and latencies add up to.
//!
//! 10,000 bytes make packets of 4,178, 4,178 and 1,890 bytes on the wire. An ACK is 86.

use crate::harness::{Setup, flow, latency_ns, took_ns};

/// Tables count nanoseconds, so a thousand messages in a chain show the picoseconds of one.
fn delivery_ps(fabric: &Setup, bytes: u64) -> u64 {
    const NOTICE_NS: u64 = 20_000;
    let chain = (0..=1000u64).map(|id| flow(0, 1, bytes).after(id.checked_sub(1)));
    let setup = fabric.clone().set("dependencies.out_of_band_delay", format!("{NOTICE_NS}ns"));
    setup.flows(chain).deliver().messages()[1000].start_ns.unwrap() - 1000 * NOTICE_NS
}

/// The times there and back are without the latencies of the two NICs and of the `switches`.
#[track_caller]
fn assert_takes(fabric: Setup, switches: u64, bytes: u64, there_ps: u64, back_ps: u64) {
    let [there_ps, back_ps] = [there_ps, back_ps].map(|ps| ps + 1000 * latency_ns(switches));
    assert_eq!(delivery_ps(&fabric, bytes), there_ps);
    let message = &fabric.flows([flow(0, 1, bytes)]).deliver().messages()[0];
    assert_eq!(took_ns(message), (there_ps + back_ps) / 1000);
    assert_eq!(message.ideal_ns, took_ns(message));
}

#[test]
fn on_a_star_one_full_packet_is_stored_and_forwarded() {
    let back = 2 * (86 * 80 + 1_000_000);
    assert_takes(Setup::star(2), 1, 10_000, (3 * 4178 + 1890) * 80 + 2_000_000, back);
    assert_takes(Setup::star(2), 1, 4096, 2 * 4178 * 80 + 2_000_000, back);
    assert_takes(Setup::star(2), 1, 1, 2 * 83 * 80 + 2_000_000, back);
}

#[test]
fn across_a_three_tier_clos_five_full_packets_are_stored_and_forwarded() {
    let clos = Setup::clos("hosts_per_leaf = 1, leaves = 2, spines = 4, core = 4, pods = 2");
    assert_takes(clos, 5, 10_000, (7 * 4178 + 1890) * 80 + 6_000_000, 6 * (86 * 80 + 1_000_000));
}

#[test]
fn over_mixed_links_the_slowest_carries_everything_and_the_others_one_packet() {
    let links = ["0 2 100Gbps 500ns", "2 3 25Gbps 3.000007us", "3 1 400Gbps 5ns"];
    let cables = 500_000 + 3_000_007 + 5_000;
    let there = 4178 * 80 + (2 * 4178 + 1890) * 320 + 1890 * 20 + cables;
    assert_takes(Setup::graph(2, 2, &links), 2, 10_000, there, 86 * (80 + 320 + 20) + cables);
}

#[test]
fn only_a_scheme_that_needs_telemetry_pays_for_its_header() {
    for (scheme, on_wire) in [("dcqcn", 1082), ("hpcc", 1082 + 42)] {
        let star = Setup::star(2).scheme(scheme);
        let expected_ps = 2 * on_wire * 80 + 2_000_000 + 1000 * latency_ns(1);
        assert_eq!(delivery_ps(&star, 1000), expected_ps, "{scheme}");
    }
}

/// Simulating the hour one time window after another would take far too long.
#[test]
fn an_idle_hour_is_skipped_and_changes_nothing() {
    const HOUR_NS: u64 = 3_600_000_000_000;
    for scheme in ["pfc-only", "dcqcn", "hpcc"] {
        // The second goes the other way, so that it too has a fresh queue pair.
        let flows = [flow(0, 1, 10_000), flow(1, 0, 10_000).start_ns(HOUR_NS)];
        let messages = Setup::star(2).scheme(scheme).flows(flows).deliver().messages();
        assert_eq!(messages[1].start_ns, Some(HOUR_NS));
        assert_eq!(took_ns(&messages[1]), took_ns(&messages[0]), "{scheme}");
    }
}

#[test]
fn the_ideal_time_counts_the_pcie_of_both_hosts_and_is_never_beaten() {
    for pcie in ["10Gbps", "50Gbps", "99Gbps"] {
        for bytes in [1, 4096, 4097, 10_000, 2_000_000] {
            let star =
                Setup::star(2).set("servers", format!("{{ gpus = 1, pcie_rate = '{pcie}' }}"));
            let flows = [flow(0, 1, bytes), flow(0, 1, bytes).start_ns(10_000_000)];
            for message in star.flows(flows).deliver().messages() {
                let late_ns = took_ns(&message).checked_sub(message.ideal_ns);
                assert!(late_ns.is_some_and(|ns| ns <= 1), "{pcie}: {message:?}");
            }
        }
    }
}
