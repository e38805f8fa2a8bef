//! Credit-based flow control in whole fabrics.

use fabric_model::pause_bound::SafeBound;
use fabric_records::{PauseRow, PortPriorityRow, Status};

use crate::deadlock::ring;
use crate::harness::{Results, Setup, assert_within, flow, slowdown, took_ns};

/// A full frame has 4,158 bytes, and takes this long at 100 Gb/s.
const FRAME_NS: f64 = 334.24;
const CREDITS_OF_A_FRAME: u64 = 33;

fn with_cbfc(setup: Setup) -> Setup {
    setup.scheme("pfc-only").set("cbfc.enabled", true)
}

fn peak_queue(results: &Results) -> u64 {
    results.rows::<PortPriorityRow>().iter().map(|it| it.peak_queue_bytes).max().unwrap()
}

#[test]
fn automatic_credits_fill_short_and_long_links_without_a_pause() {
    for delay in ["100ns", "1us", "50us"] {
        let setup = Setup::star(2).set("topology.delay", delay).flows([flow(0, 1, 20_000_000)]);
        let results = with_cbfc(setup).deliver();
        assert_within(slowdown(&results.messages()[0]), 1.0..1.002);
        assert!(results.rows::<PauseRow>().is_empty(), "{delay}");
    }
}

/// A sender can have so many frames in use, and each is back after one frame, two cables and an update.
#[test]
fn too_few_credits_give_their_share_of_a_round_trip_and_the_rest_counts_as_paused() {
    let round_trip_ns = FRAME_NS + 2.0 * 5000.0 + 6.56;
    for frames in [1, 4, 15] {
        let setup = Setup::star(2).set("topology.delay", "5us").latencies([0; 3]);
        let results = with_cbfc(setup.flows([flow(0, 1, 4096 * 3000)]))
            .set("cbfc.credits", frames * CREDITS_OF_A_FRAME)
            .set("cbfc.update_spacing", "800B")
            .set("nic.ack_priority", 5)
            .deliver();
        let took_ns = took_ns(&results.messages()[0]) as f64;
        assert_within(took_ns / (3000.0 / frames as f64 * round_trip_ns), 0.995..1.01);
        let paused = results.ports(0, 2)[0].paused_ns as f64 / took_ns;
        assert_within(paused + frames as f64 * FRAME_NS / round_trip_ns, 0.98..1.01);
    }
}

/// The example of link credits in the simulator Days 2.0, whose packets have 1,000 bytes and no gap. It gives 0.78,
/// 0.64 and 0.64 ms, and queues of 3, 4 and 14 packets.
#[test]
fn a_slow_link_is_kept_as_busy_as_in_the_example_of_days() {
    for (credits, micros, queued) in [(6, 780.0, 3), (8, 640.0, 4), (20, 640.0, 14)] {
        let links = ["0 2 100Gbps 500ns", "2 3 50Gbps 500ns", "1 3 100Gbps 1ns"];
        let setup = Setup::graph(2, 2, &links).latencies([0; 3]).flows([flow(0, 1, 4000 * 938)]);
        let results = with_cbfc(setup)
            .set("packet.payload", "938B")
            .set("packet.gap", "0B")
            .set("nic.ack_priority", 5)
            .set("cbfc.credits", credits)
            .set("cbfc.credit_size", "1000B")
            .set("cbfc.update_spacing", "800B")
            .deliver();
        assert_within(results.last_delivery_ns() as f64 / 1000.0 / micros, 0.98..1.02);
        assert_within(peak_queue(&results) / 1000, queued - 1..=queued + 1);
    }
}

#[test]
fn an_incast_fills_only_its_credits_and_keeps_the_receivers_link_busy() {
    let incast = Setup::incast(16, 1_000_000).set("nic.ack_priority", 5);
    let results = with_cbfc(incast.clone()).set("cbfc.credits", 20 * CREDITS_OF_A_FRAME).deliver();
    assert_within(peak_queue(&results), 16 * 18 * 4158..=16 * 20 * 4158);
    let under_pfc = incast.scheme("pfc-only").deliver().last_delivery_ns();
    assert_within(results.last_delivery_ns() as f64 / under_pfc as f64, 0.999..1.005);
    assert!(results.summary().pause.frames > 0);
    let frames = results.rows::<PortPriorityRow>().into_iter().map(|it| it.pfc_frames_sent);
    assert_eq!(frames.sum::<u64>(), 0);
}

/// With a few senders, some credits of each are always on the link, so the switch never holds them all.
#[test]
fn every_wait_for_credit_counts_as_a_pause_frame() {
    let results = with_cbfc(Setup::incast(2, 2_000_000)).set("cbfc.credits", 2000).deliver();
    let pauses = results.rows::<PauseRow>().len() as u64;
    assert!(pauses > 100);
    assert_eq!(results.summary().pause.frames, pauses);
}

#[test]
fn a_flow_that_shares_a_link_with_an_incast_is_still_its_victim() {
    let hosts = (0..8).map(|host| format!("{host} {} 100Gbps 1us", 8 + u32::from(host >= 2)));
    let links = Vec::from_iter(hosts.chain(["8 9 400Gbps 1us".to_owned()]));
    let incast = [0, 4, 5, 6, 7].map(|src| flow(src, 2, 30_000_000));
    let victim = flow(1, 3, 5_000_000).start_ns(1_000_000);
    let setup = Setup::graph(8, 2, &links).flows([victim].into_iter().chain(incast));
    // It gets as much as the flow beside it, which has a fifth of a link.
    assert_within(
        slowdown(&with_cbfc(setup).set("cbfc.credits", 2000).deliver().messages()[0]),
        4.0..6.0,
    );
}

#[test]
fn a_ring_still_deadlocks_and_the_watchdog_still_frees_it() {
    let ring = with_cbfc(ring()).set("cbfc.credits", 1000);
    let locked = ring.clone().set("watchdog.action", "off").run();
    assert_eq!(locked.summary().reason.as_deref(), Some("deadlock"));
    assert!(locked.summary().diagnosis.iter().any(|it| it.contains("wait in a cycle")));

    let freed = ring.set("watchdog.bound", "1ms").deliver();
    assert_eq!(freed.summary().drops.total(), 0);
    let longest = freed.rows::<PauseRow>().iter().map(|it| it.until_ns - it.from_ns).max();
    assert_within(longest.unwrap(), 100_000..=1_000_000);
}

#[test]
fn the_credits_of_corrupted_frames_come_back() {
    let setup = with_cbfc(Setup::star(2).flows([flow(0, 1, 4096 * 2000)]))
        .set("topology.loss", 0.02)
        .set("nic.recovery", "selective-repeat")
        .set("nic.rto", "1ms")
        .set("cbfc.credits", 2 * CREDITS_OF_A_FRAME);
    let results = setup.deliver();
    // Two lost frames on one link would stop it for ever.
    assert!(results.summary().drops.total() > 20);
    let longest = results.rows::<PauseRow>().iter().map(|it| it.until_ns - it.from_ns).max();
    assert_within(longest.unwrap(), 10_000..265_000);
}

#[test]
fn credits_that_cannot_work_are_refused_with_the_reason() {
    for (key, value, reason) in [
        ("cbfc.credits", "32", "is out of range"),
        ("cbfc.credits", "1000000", "memory behind the credits"),
        ("cbfc.credit_size", "0B", "is out of range"),
        ("cbfc.packet_overhead", "-17", "is out of range"),
        ("cbfc.update_spacing", "64B", "is out of range"),
        ("cbfc.sync_period", "0us", "is out of range"),
        ("switch.queue_limit", "1MB", "cannot have a limit"),
        ("nic.acks_ignore_pause", "true", "without credit"),
    ] {
        let setup = with_cbfc(Setup::incast(2, 1000)).set(key, value);
        let refusal = std::panic::catch_unwind(|| drop(setup.experiment())).unwrap_err();
        let refusal = refusal.downcast::<String>().unwrap();
        assert!(refusal.contains(key) && refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn a_port_that_waits_for_half_of_the_time_is_paused_for_half_whatever_the_size_of_its_frames() {
    for (payload, bytes) in [(4096, 4096), (4096, 1024), (4096, 512), (9000, 2048)] {
        let flows = (0..20_000_000 / bytes).map(|it| flow(it as u32 % 2, 2, bytes));
        let results = with_cbfc(Setup::star(3).flows(flows))
            .set("packet.payload", format!("{payload}B"))
            .set("switch.buffer", "1MB")
            .deliver();
        let (port, took_ns) = (&results.ports(0, 3)[0], results.last_delivery_ns() as f64);
        let idle = 1.0 - port.sent_bytes as f64 * 0.08 / took_ns;
        assert_within(idle, 0.49..0.51);
        assert_within(port.paused_ns as f64 / took_ns, 0.9 * idle..=idle);
    }
}

#[test]
fn a_wait_for_credits_that_are_lost_or_held_back_is_no_deadlock() {
    let lone = with_cbfc(Setup::star(2).flows([flow(0, 1, 2_000_000)]))
        .set("topology.rate", "800Gbps")
        .set("pfc.quanta", 1000)
        .set("watchdog.action", "off");
    let errors = "kind = 'bit_errors', a = 2, b = 1, at = '1us', ber = 1e-2, for = '30us'";
    let losing = lone.clone().set("cbfc.credits", 1000).load("faults", errors);
    assert!(losing.set("cbfc.sync_period", "1ms").deliver().summary().drops.total() > 0);

    let links = ["0 2 100Gbps 1us", "2 1 10Gbps 1us"];
    let slow = with_cbfc(Setup::graph(2, 1, &links).flows([flow(0, 1, 200_000)]));
    (slow.set("pfc.expires", false).set("watchdog.action", "off"))
        .set("cbfc.credits", 10 * CREDITS_OF_A_FRAME)
        .set("cbfc.update_spacing", "1MiB")
        .deliver();
}

/// Each of these `senders` has so many `messages` of these `bytes` for one host, and credits for two full frames.
fn incast_on_few_credits(senders: u32, messages: u32, bytes: u64) -> Setup {
    let flows = (0..senders * messages).map(|it| flow(it % senders, senders, bytes));
    with_cbfc(Setup::star(senders + 1).flows(flows))
        .set("topology.delay", "10us")
        .set("cbfc.credits", 2 * CREDITS_OF_A_FRAME)
        .set("switch.buffer", format!("{}MB", senders / 64))
        .set("watchdog.bound", "300us")
}

#[test]
fn few_credits_make_a_tight_bound_be_refused_for_one_that_then_holds() {
    let small = incast_on_few_credits(64, 1500, 100);
    for (case, setup) in [
        ("full frames", incast_on_few_credits(64, 1, 300_000)),
        ("small frames of many senders", incast_on_few_credits(256, 200, 100)),
        (
            "small frames at a full one's price",
            small.set("cbfc.credit_size", "4224B").set("cbfc.credits", 2),
        ),
    ] {
        let safe = SafeBound::if_above_requested(&setup.experiment()).unwrap();
        assert!(safe.limit.to_string().contains("`cbfc.credits`"), "{}", safe.limit);
        assert_eq!(setup.run().summary().reason.as_deref(), Some("bound_too_tight"), "{case}");
        let kept = setup.set("watchdog.bound", safe.bound).deliver().summary().pause;
        assert_within(kept.longest_ns, 300_001..=safe.bound.as_nanos());
    }
}

#[test]
fn small_frames_that_keep_a_tight_bound_on_few_credits_are_not_refused() {
    let setup = incast_on_few_credits(64, 1500, 100);
    assert!(SafeBound::if_above_requested(&setup.experiment()).is_some());
    let results = setup.deliver();
    assert_eq!(results.summary().status, Status::Finished);
    assert_within(results.summary().pause.longest_ns, 1..=300_000);
}

#[test]
fn a_link_is_known_to_be_short_of_credits_and_carries_what_they_allow() {
    let lone = with_cbfc(Setup::star(2).flows([flow(0, 1, 10_000_000)]))
        .set("topology.delay", "5us")
        .set("nic.ack_priority", 5);
    assert_eq!(lone.experiment().fabric.links_short_of_credits().count(), 0);
    let short = lone.set("cbfc.credits", 4 * CREDITS_OF_A_FRAME);
    let fabric = short.experiment().fabric;
    let rates = Vec::from_iter(fabric.links_short_of_credits().map(|(_, rate)| rate.as_bps()));
    let took_ns = took_ns(&short.deliver().messages()[0]) as f64;
    let carried = 10_000_000.0 / 4096.0 * 4178.0 * 8e9 / took_ns;
    assert_eq!(rates.len(), 4);
    assert_within(carried / rates.into_iter().fold(f64::MAX, f64::min), 0.9..=1.0);
}

#[test]
fn credits_depend_neither_on_pfc_nor_on_cells_that_their_node_lacks() {
    let setup = with_cbfc(Setup::incast(2, 1000)).set("topology.delay", "5us");
    let credits = |setup: Setup| {
        let fabric = setup.experiment().fabric;
        Vec::from_iter(fabric.topology.nodes().map(|it| fabric.credit_limits(it)))
    };
    let [shared, of_tier] =
        ["switch.cell", "switch.leaf.cell"].map(|key| credits(setup.clone().set(key, "254B")));
    assert_eq!(shared, of_tier);
    assert_eq!(credits(setup.clone().set("pfc.reaction", "10us")), credits(setup));
}
