//! Schemes at hosts that take packets in far more slowly than their links, and on very long paths.

use crate::harness::{Setup, assert_within, flow, slowdown, took_ns};

/// The same slow receiver, host 0, as a setting and as a fault.
fn with_slow_receiver(setup: &Setup, mbps: u64) -> [Setup; 2] {
    let (setting, fault) = ("hosts = [0]", "kind = 'slow_receiver', a = 0, at = '0s'");
    [("nic.slow_receivers", setting), ("faults", fault)]
        .map(|(table, keys)| setup.clone().load(table, &format!("{keys}, rate = '{mbps}Mbps'")))
}

#[test]
fn swift_keeps_a_slow_receiver_busy() {
    for (senders, mbps) in [(1, 50), (1, 200), (1, 400), (1, 2000), (4, 200)] {
        let flows = (1..=senders).map(|src| flow(src, 0, 2_048_000 / u64::from(senders)));
        let setup = Setup::star(senders + 1).scheme("swift").flows(flows);
        for setup in with_slow_receiver(&setup, mbps) {
            let needed_ns = 500.0 * 4178.0 * 8000.0 / mbps as f64;
            assert_within(setup.deliver().last_delivery_ns() as f64 / needed_ns, 1.0..1.5);
        }
    }
}

#[test]
fn grants_follow_a_slow_receiver_whether_a_setting_or_a_fault_slows_it() {
    for scheme in ["credit", "rccc"] {
        let setup = Setup::star(5).scheme(scheme).flows((1..5).map(|src| flow(src, 0, 2_000_000)));
        let [by_setting, by_fault] = with_slow_receiver(&setup, 10_000).map(|it| it.deliver());
        assert_eq!(by_fault.messages(), by_setting.messages(), "{scheme}");
        assert_eq!(by_fault.summary().pause.frames, by_setting.summary().pause.frames, "{scheme}");

        // One grant takes tens of milliseconds at this rate, and that wait must end with the fault.
        let brief = "kind = 'slow_receiver', a = 0, rate = '1Mbps', at = '100us', for = '50us'";
        let late_ns = setup.clone().load("faults", brief).deliver().last_delivery_ns();
        assert_within(late_ns, ..setup.deliver().last_delivery_ns() + 100_000);
    }
}

#[test]
fn doca_rtt_fills_a_long_path_once_max_rtt_allows_it() {
    let long = Setup::star(2).scheme("doca-rtt").flows([flow(0, 1, 50_000_000)]);
    let long = long.set("topology.delay", "200us").set("switch.buffer", "200MB");
    let message = &long.set("scheme.doca-rtt.max_rtt", "5ms").deliver().messages()[0];
    assert!(slowdown(message) < 1.1, "it took {} ns", took_ns(message));
}

#[test]
fn a_slow_sender_that_is_still_to_come_changes_nothing_at_a_nic_that_sprays() {
    let planes = "servers = { count = 4, gpus = 1, nics = 4 }\ntopology.kind = 'rail-optimised'";
    let flows =
        (0..24).map(|it| flow(it % 4, (it + 1 + it / 4 % 3) % 4, 50_000 + 7_001 * u64::from(it)));
    for scheme in ["pfc-only", "nscc", "rccc"] {
        let setup = (Setup::new(planes).scheme(scheme).flows(flows.clone()))
            .set("switch.xoff", "20kB")
            .set("nic.path_selection", "reps")
            .set("nic.recovery", "selective-repeat");
        let late = "kind = 'slow_sender', a = 0, rate = '1Gbps', at = '1s'";
        let with_fault = setup.clone().load("faults", late).deliver();
        assert_eq!(with_fault.messages(), setup.deliver().messages(), "{scheme}");
    }
}

#[test]
fn doca_rtt_fills_a_long_path_whatever_round_trip_the_nic_assumes() {
    let long = Setup::star(2).scheme("doca-rtt").flows([flow(0, 1, 50_000_000)]);
    let long = long.set("topology.delay", "200us").set("switch.buffer", "200MB");
    let long = long.set("scheme.doca-rtt.max_rtt", "5ms").set("nic.base_rtt", "13us");
    let message = &long.deliver().messages()[0];
    assert!(slowdown(message) < 1.1, "it took {} ns", took_ns(message));
}
