//! Between healthy hosts, congestion costs time but fails no message.

use crate::harness::{Setup, flow};

/// The last flow waits behind 2.7 s of the others' data.
fn deep_queue() -> Setup {
    let large = (1..5).map(|src| flow(src, 0, 8_000_000));
    let flows = large.chain([flow(5, 0, 1000).start_ns(700_000_000)]);
    let slow = Setup::star(6).set("nic.slow_receivers", "[{ hosts = [0], rate = '70Mbps' }]");
    slow.set("switch.buffer", "2GB").set("watchdog.bound", "1s").flows(flows)
}

#[test]
fn a_message_outlasts_a_queue_that_takes_seconds_to_drain_under_every_watchdog() {
    for action in ["lossless", "drop", "off"] {
        deep_queue().set("watchdog.action", action).deliver();
    }
}

#[test]
fn a_message_outlasts_a_deep_queue_whatever_the_time_to_give_up_and_the_timeout() {
    for (give_up_after, rto) in [("20ms", "1s"), ("900ms", "67ms"), ("1001ms", "67ms")] {
        deep_queue().set("nic.give_up_after", give_up_after).set("nic.rto", rto).deliver();
    }
}

#[test]
fn a_message_outlasts_a_deep_queue_that_cnps_share_with_the_data() {
    for action in ["lossless", "drop", "off"] {
        deep_queue().set("nic.cnp_priority", 3).set("watchdog.action", action).deliver();
    }
}

#[test]
fn a_message_outlasts_other_data_that_fills_or_starves_the_priority_of_cnps() {
    for priority in [6, 7] {
        let large = (1..3).map(|src| flow(src, 0, 20_000_000).priority(priority));
        let flows = large.chain([flow(3, 0, 10_000).start_ns(500_000_000)]);
        let setup = Setup::star(4).set("topology.rate", "100Mbps").set("watchdog.bound", "1s");
        let setup = setup.set("switch.buffer", "2GB").set("nic.rto", "10s");
        setup.set("priorities.strict", "[6, 7]").flows(flows).deliver();
    }
}

#[test]
fn a_nic_that_only_counts_its_tries_gives_up_behind_a_deep_queue() {
    for give_up_after in ["900ms", "1s"] {
        let setup = deep_queue().set("nic.waits_while_answered", false);
        let results = setup.set("nic.give_up_after", give_up_after).run();
        assert_eq!(results.summary().messages.failed, 1);
    }
}

#[test]
fn a_lossy_message_outlasts_a_strict_priority_that_starves_it_for_seconds() {
    let large = (1..3).map(|src| flow(src, 0, 20_000_000));
    let flows = large.chain([flow(3, 0, 10_000).priority(1).start_ns(50_000_000)]);
    let setup = Setup::star(4).set("topology.rate", "100Mbps").set("watchdog.bound", "1s");
    setup.set("priorities.strict", "[6, 3]").flows(flows).deliver();
}

#[test]
fn go_back_n_delivers_a_lossy_incast_to_a_slow_receiver() {
    Setup::incast(16, 512 << 10)
        .set("topology.rate", "1Gbps")
        .set("priorities.lossless", "[]")
        .set("nic.slow_receivers", "[{ hosts = [16], rate = '10Mbps' }]")
        .deliver();
}
