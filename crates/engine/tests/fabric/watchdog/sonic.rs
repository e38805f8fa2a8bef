//! What the watchdogs `drop` and `forward` do on each chip, and at a NIC.

use fabric_records::{DropCause, DropRow, Incident, Outcome, PortPriorityRow, WatchdogRow};

use crate::harness::{Flow, Results, Setup, assert_within, flow, slowdown};

/// Host 0 storms for 3 ms, and the watchdog has acted at its port when the `flows` start.
fn stormed(preset: &str, action: &str, flows: impl IntoIterator<Item = Flow>) -> Results {
    let later = flows.into_iter().map(|it| it.start_ns(1_000_000));
    (Setup::star(4).flows([flow(1, 0, 100_000)].into_iter().chain(later)))
        .set("switch.leaf.preset", preset)
        .set("switch.leaf.xoff", "100kB")
        .set("nic.ack_priority", 6)
        .set("watchdog", format!("{{ action = '{action}', detection_time = '500us' }}"))
        .load("faults", "kind = 'pause_storm', a = 0, at = '1us', for = '3ms'")
        .set("until", "2900us")
        .run()
}

fn pfc_frames_to_host_0(results: &Results) -> u64 {
    let rows = results.rows::<PortPriorityRow>().into_iter();
    rows.filter(|it| (it.node, it.port) == (4, 1)).map(|it| it.pfc_frames_sent).sum()
}

#[test]
fn only_a_chip_that_drops_by_access_lists_discards_what_arrives_on_the_stormed_port() {
    for (preset, arrives) in [
        ("none", false),
        ("tomahawk-3", false),
        ("jericho-3", false),
        ("tomahawk-5", true),
        ("spectrum-2", true),
        ("spectrum-4", true),
    ] {
        let results = stormed(preset, "drop", [flow(0, 2, 100_000)]);
        assert_eq!(results.messages()[1].outcome == Outcome::Delivered, arrives, "{preset}");
        let drops = results.rows::<DropRow>();
        assert!(drops.iter().any(|it| (it.cause, it.dst) == (DropCause::Watchdog, 0)), "{preset}");
    }
}

#[test]
fn a_stormed_port_stops_pausing_its_peer_unless_the_chip_has_deadlock_recovery() {
    for (preset, action, pauses) in [
        ("none", "forward", false),
        ("spectrum-4", "forward", false),
        ("spectrum-4", "drop", false),
        ("tomahawk-5", "forward", true),
        ("tomahawk-5", "drop", true),
    ] {
        let incast = [flow(0, 2, 10_000_000), flow(3, 2, 10_000_000)];
        let (results, case) = (stormed(preset, action, incast), (preset, action));
        assert_eq!(pfc_frames_to_host_0(&results) > 0, pauses, "{case:?}");
        assert_eq!(results.summary().drops.overflow == 0, pauses, "{case:?}");
    }
}

#[test]
fn a_port_that_is_restored_pauses_its_peer_again() {
    let incast = [0, 3].map(|src| flow(src, 2, 10_000_000).start_ns(3_000_000));
    let results = (Setup::star(4).flows([flow(1, 0, 100_000)].into_iter().chain(incast)))
        .set("switch.xoff", "100kB")
        .set("watchdog", "{ action = 'forward', detection_time = '500us' }")
        .load("faults", "kind = 'pause_storm', a = 0, at = '1us', for = '1ms'")
        .deliver();
    assert!(results.summary().watchdog.forwards > 0 && pfc_frames_to_host_0(&results) > 0);
    assert_eq!(results.summary().drops.total(), 0);
}

#[test]
fn a_leafs_storm_on_one_priority_leaves_the_other_priorities_of_its_hosts_alone() {
    let storm = "kind = 'pause_storm', a = 2, priority = 4, at = '10us', for = '30ms'";
    let flows = [3, 1, 4].map(|priority| flow(0, 1, 2_000_000).priority(priority));
    let flows = (0..).zip(flows).map(|(index, it)| it.start_ns(15_000_000 + index * 1_000_000));
    let setup = Setup::star(2).set("priorities.lossless", "[3, 4]").flows(flows);
    let setup = setup.load("faults", storm);
    for (action, detection) in [("drop", "none"), ("forward", "none"), ("drop", "1ms")] {
        let setup = setup.clone().set("watchdog.action", action);
        let results = setup.set("watchdog.detection_time", detection).deliver();
        let messages = results.messages();
        messages[..2].iter().for_each(|it| assert_within(slowdown(it), ..1.01));
        assert_within(messages[2].acked_ns.unwrap(), 30_000_000..31_000_000);
        assert_eq!(results.summary().drops.total(), 0);
        // A NIC gives up only to keep the bound. With a real switch's timers it waits, as real NICs do.
        let keeps_bound = detection == "none";
        assert_eq!(results.summary().pause.longest_ns < 10_000_000, keeps_bound);
        let rows = results.rows::<WatchdogRow>();
        assert_eq!(rows.len(), if keeps_bound { 4 } else { 0 });
        assert!(rows.iter().all(|it| it.priority == 4));
    }
}

#[test]
fn a_peer_that_was_cut_off_is_restored_under_the_priority_of_its_storm() {
    let storm = "kind = 'pause_storm', a = 1, priority = 4, at = '10us', for = '8ms'";
    let setup = Setup::star(2).set("priorities.lossless", "[3, 4]").load("faults", storm);
    let results = setup.flows([flow(0, 1, 1000).start_ns(9_000_000)]).deliver();
    let mut rows = results.rows::<WatchdogRow>();
    rows.sort_by_key(|it| it.at_ns);
    let steps = Vec::from_iter(rows.iter().map(|it| (it.incident, it.priority)));
    assert_eq!(steps, [(Incident::Storm, 4), (Incident::Restore, 4)]);
}
