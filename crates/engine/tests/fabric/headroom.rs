//! Computed headroom never drops. Too little does, and go-back-N makes up for it.

use fabric_model::ids::Priority;
use fabric_model::units::Bytes;
use fabric_records::{DropRow, NodeRow, PortPriorityRow};
use proptest::prelude::*;
use proptest::sample::select;

use crate::harness::{Results, Setup, assert_within, flow};

/// Two leaves of three hosts under one spine, with any cables and frames.
fn any_fabric() -> impl Strategy<Value = Setup> {
    let cable = || (select(&[10, 25, 100, 400]), 1..2000u32);
    let frames = (select(&[200, 1000, 4096, 9000]), select(&[1, 80, 208, 256]));
    let timing = (0..2000u32, select(&[400, 65_535]));
    let scheme = select(&["pfc-only", "dcqcn", "hpcc"]);
    ([cable(), cable()], frames, timing, scheme).prop_map(|(cables, frames, timing, scheme)| {
        let mut setup = Setup::clos("hosts_per_leaf = 3, leaves = 2, spines = 1")
            .scheme(scheme)
            .set("topology.leaf_uplinks", 1)
            .set("packet.payload", format!("{}B", frames.0))
            .set("switch.cell", format!("{}B", frames.1))
            .set("pfc.reaction", format!("{}ns", timing.0))
            .set("pfc.quanta", timing.1);
        for (tier, (gbps, nanos)) in ["host_leaf", "leaf_spine"].into_iter().zip(cables) {
            setup = setup
                .set(&format!("topology.{tier}.rate"), format!("{gbps}Gbps"))
                .set(&format!("topology.{tier}.delay"), format!("{nanos}ns"));
        }
        setup
    })
}

/// Everyone sends to hosts 0 and 3, so every link carries data and ACKs both ways. Host 0 is so
/// slow that queues for it all but stop, which is the worst case for the headroom behind them.
fn congested(fabric: Setup, priorities: u8) -> Setup {
    let pairs = (0..6).flat_map(|src| [(src, 0), (src, 3)]).filter(|(src, dst)| src != dst);
    let flows = pairs.flat_map(|(src, dst)| {
        (1..=priorities).map(move |priority| flow(src, dst, 400_000).priority(priority))
    });
    fabric
        .set("priorities.lossless", format!("{:?}", Vec::from_iter(1..=priorities)))
        .set("nic.slow_receivers", "[{ hosts = [0], rate = '2Gbps' }]")
        .set("nic.receive_buffer", "10kB")
        .flows(flows)
}

/// Shrinks the buffer until the neediest slice of any switch has only `pool` beyond its headroom and reserves.
fn with_pool(setup: Setup, pool: u64) -> Setup {
    let fabric = setup.experiment().fabric;
    let switches = fabric.topology.nodes().filter(|&node| !fabric.topology.is_host(node));
    let slices = switches.flat_map(|id| fabric.buffer_layout(id));
    let neediest = slices.map(|slice| slice.reserved()).max().unwrap();
    setup.set("switch.buffer", (neediest + Bytes(pool)) * fabric.settings.switch.slices.into())
}

/// Runs `setup`, and returns the results of one or two runs, of which the last has pauses.
///
/// Headroom is only put to the test by a pause. But on a path with a very short round trip, HPCC's
/// windows are so small that all of them together fit in host 0's buffer. Such a run must have had no
/// need to pause, and the same fabric is then also run without congestion control.
fn deliver_with_pauses(setup: Setup) -> Vec<Results> {
    let results = setup.deliver();
    if results.summary().pause.frames > 0 {
        return vec![results];
    }
    assert_eq!(results.summary().scheme, "hpcc", "nothing paused");
    assert!(results.rows::<NodeRow>().iter().all(|it| it.peak_buffer_bytes <= it.buffer_bytes));
    assert!(results.rows::<PortPriorityRow>().iter().all(|it| it.peak_headroom_bytes == 0));

    let uncontrolled = setup.scheme("pfc-only").deliver();
    assert_within(uncontrolled.summary().pause.frames, 1..);
    vec![results, uncontrolled]
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 64, ..ProptestConfig::with_cases(64) })]

    #[test]
    fn computed_headroom_never_drops(
        fabric in any_fabric(),
        priorities in 1..=3u8,
        pool in 10_000..200_000u64,
        alpha in select(&[0.03, 0.125, 1.0, 8.0]),
        threshold in select(&["none", "none", "1kB", "30kB"]),
        queue_limit in select(&["none", "none", "10kB", "50kB"]),
    ) {
        let setup = with_pool(congested(fabric, priorities), pool)
            .set("switch.alpha", alpha)
            .set("switch.xoff", threshold)
            .set("switch.queue_limit", queue_limit);
        for results in deliver_with_pauses(setup) {
            // CNPs have a lossy priority, which a full pool may refuse. Nothing else may be dropped.
            let mut drops = results.rows::<DropRow>();
            drops.retain(|drop| drop.priority != u8::from(Priority::CNP));
            prop_assert!(drops.is_empty(), "{:?}", drops[0]);
            for switch in results.rows::<NodeRow>().iter().filter(|node| node.node >= 6) {
                prop_assert!(switch.peak_buffer_bytes <= switch.buffer_bytes);
            }
        }
    }

    #[test]
    fn computed_headroom_never_drops_in_slices_or_from_a_shared_pool(
        fabric in any_fabric(),
        priorities in 1..=3u8,
        pool in 10_000..200_000u64,
        slices in 1..=4u8,
        // In the last, ports take their headroom packet by packet from a pool that just suffices.
        headroom in select(&[("auto", "none"), ("auto", "auto"), ("200%", "50%")]),
        xon in select(&["gap", "drained"]),
        queue_limit in select(&["none", "none", "10kB", "50kB"]),
    ) {
        let setup = congested(fabric, priorities)
            .set("switch.slices", slices)
            .set("switch.headroom", headroom.0)
            .set("switch.shared_headroom", headroom.1)
            .set("switch.xon_offset_counts", xon)
            .set("switch.queue_limit", queue_limit);
        for results in deliver_with_pauses(with_pool(setup, pool)) {
            prop_assert_eq!(results.summary().drops.overflow, 0);
        }
    }

    #[test]
    fn computed_headroom_never_drops_whatever_the_latencies(
        fabric in any_fabric(),
        latencies in [0..3000u64, 0..3000u64, 0..3000u64],
        priorities in 1..=2u8,
        pool in 10_000..200_000u64,
    ) {
        let setup = with_pool(congested(fabric.latencies(latencies), priorities), pool);
        let mut drops = setup.deliver().rows::<DropRow>();
        drops.retain(|drop| drop.priority != u8::from(Priority::CNP));
        prop_assert!(drops.is_empty(), "{:?}", drops[0]);
    }
}

#[test]
fn hpcc_needs_no_pause_if_all_its_windows_fit_in_the_receivers_buffer() {
    let fabric = Setup::clos("hosts_per_leaf = 3, leaves = 2, spines = 1")
        .ideal()
        .scheme("hpcc")
        .set("topology.leaf_uplinks", 1)
        .set("packet.payload", "200B")
        .set("switch.cell", "1B")
        .set("pfc.reaction", "0ns")
        .set("pfc.quanta", 400)
        .set("topology.host_leaf.rate", "10Gbps")
        .set("topology.host_leaf.delay", "1ns")
        .set("topology.leaf_spine.rate", "25Gbps")
        .set("topology.leaf_spine.delay", "1ns");
    let runs = deliver_with_pauses(with_pool(congested(fabric, 1), 10_000));
    assert_eq!(runs[0].summary().pause.frames, 0);
    assert!(runs.iter().all(|results| results.summary().drops.overflow == 0));
}

#[test]
fn half_the_computed_headroom_drops_and_messages_still_arrive_once_and_in_order() {
    for (rate, delay) in [("25Gbps", "5us"), ("100Gbps", "1us"), ("400Gbps", "500ns")] {
        let setup = Setup::star(17)
            .set("topology.rate", rate)
            .set("topology.delay", delay)
            .set("switch.xoff", "20kB")
            .flows((0..16 * 5).map(|number| flow(number % 16, 16, 50_000)));
        assert_eq!(setup.deliver().summary().drops.overflow, 0);

        let results = setup.set("switch.headroom", "50%").deliver();
        let dropped = results.summary().drops.overflow;
        assert_within(dropped, 1..);
        let resent: u64 = results.rows::<NodeRow>().iter().map(|node| node.resent_packets).sum();
        assert_within(resent, dropped..);
    }
}

/// The smallest frames fill cells fastest, and here every port of the chip pauses at the same time.
#[test]
fn no_chip_drops_when_all_its_ports_send_the_smallest_frames_to_one() {
    for (chip, rate) in [
        ("tomahawk-2", "100Gbps"),
        ("tomahawk-3", "200Gbps"),
        ("tomahawk-4", "400Gbps"),
        ("tomahawk-5", "800Gbps"),
        ("tomahawk-6", "800Gbps"),
        ("spectrum-2", "100Gbps"),
        ("spectrum-3", "200Gbps"),
        ("spectrum-4", "800Gbps"),
    ] {
        let setup = Setup::incast(63, 6_000)
            .set("switch.preset", chip)
            .set("topology.rate", rate)
            .set("topology.length", "100m")
            .set("packet.payload", "1B")
            .set("switch.xoff", "20kB")
            .set("switch.shared_headroom", "auto");
        assert_eq!(setup.deliver().summary().drops.overflow, 0, "{chip}");
    }
}

#[test]
fn a_full_tomahawk_6_runs_with_one_lossless_priority_or_two() {
    let star = (Setup::star(128).set("switch.preset", "tomahawk-6"))
        .set("topology.rate", "800Gbps")
        .set("topology.length", "100m")
        .set("switch.xoff", "20kB");
    let shared = star.clone().set("priorities.lossless", "[3, 4]");
    for (setup, priorities) in
        [(star, 1), (shared.clone(), 2), (shared.set("switch.shared_headroom", "50%"), 2)]
    {
        let incast =
            (1..128u8).map(|src| flow(src.into(), 0, 500_000).priority(3 + src % priorities));
        let results = setup.flows(incast).deliver();
        assert!(results.summary().pause.frames > 0);
        assert_eq!(results.summary().drops.overflow, 0);
    }
}

#[test]
fn every_chip_runs_with_all_its_ports_two_lossless_priorities_and_long_cables() {
    let chips = [
        ("tomahawk-3", 12_800),
        ("tomahawk-4", 25_600),
        ("tomahawk-5", 51_200),
        ("tomahawk-6", 102_400),
        ("jericho-3", 14_400),
        ("spectrum-2", 6_400),
        ("spectrum-3", 12_800),
        ("spectrum-4", 51_200),
        ("tomahawk-2", 6_400),
    ];
    // Under a profile, a preset gives only its sizes.
    let with_rule = |setup: Setup| match crate::PROFILE {
        Some(_) => setup.set("switch.shared_headroom", "by-port"),
        None => setup,
    };
    for (chip, capacity) in chips {
        for gbps in [100, 200, 400, 800, 1600] {
            let setup = with_rule(Setup::star(capacity / gbps).set("switch.preset", chip))
                .set("topology.rate", format!("{gbps}Gbps"))
                .set("topology.length", "100m")
                .set("priorities.lossless", "[3, 4]");
            assert_eq!(setup.flows([flow(1, 0, 100_000)]).deliver().summary().drops.overflow, 0);
        }
    }
}

/// Each sender first fills one priority's headroom with the smallest frames, and then sends those on the other.
/// A short bound also has the watchdog release the ports.
#[test]
fn priorities_that_share_a_ports_headroom_lose_nothing_where_a_plain_pool_of_that_size_does() {
    let flows = (1..8).flat_map(|src| {
        [flow(src, 0, 3000).priority(3), flow(src, 0, 3000).priority(4).start_ns(20_000)]
    });
    let setup = (Setup::star(8).flows(flows).set("switch.preset", "tomahawk-6"))
        .latencies([700, 680, 680])
        .set("switch.shared_headroom", "by-port")
        .set("switch.buffer", "3MB")
        .set("switch.xoff", "5kB")
        .set("packet.payload", "1B")
        .set("priorities.lossless", "[3, 4]")
        .set("nic.slow_receivers", "[{ hosts = '0', rate = '10Gbps' }]")
        .set("nic.receive_buffer", "100kB");
    for bound in ["10ms", "100us"] {
        let results = setup.clone().set("watchdog.bound", bound).deliver();
        assert_eq!(results.summary().drops.overflow, 0);
        assert!(bound == "10ms" || results.summary().watchdog.releases > 0);
    }
    let plain = setup.set("switch.shared_headroom", "2.7MB").deliver();
    assert_within(plain.summary().drops.overflow, 1..);
}
