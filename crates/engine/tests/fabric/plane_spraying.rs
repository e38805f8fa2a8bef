//! NICs that spray each QP's packets over all their ports and planes.

use fabric_engine::Placement;
use fabric_records::{NodeRow, PortRow};

use crate::harness::{Results, Setup, assert_within, flow, slowdown, took_ns};

/// Every scheme that can spray. The others compare the telemetry of one path.
const SCHEMES: [&str; 11] = [
    "dcqcn",
    "dcqcn-paper",
    "dcqcn-window",
    "hpcc-pint",
    "timely",
    "dctcp",
    "swift",
    "nscc",
    "credit",
    "rccc",
    "pfc-only",
];
const BYTES: u64 = 16 << 20;
/// How long [`BYTES`] take on eight ports of 100 Gb/s, with their headers.
const ON_EIGHT_NS: f64 = 171_100.0;

fn spraying(setup: Setup) -> Setup {
    setup.set("nic.recovery", "selective-repeat").set("nic.path_selection", "reps")
}

/// Eight hosts in two groups, on eight planes of 100 Gb/s. Plane `p` has the leaves `2p` and `2p + 1`.
fn eight_planes() -> Setup {
    let topology = "{ kind = 'multi-plane', planes = 8, servers_per_leaf = 4, rate = '100Gbps' }";
    spraying(Setup::new(&format!("servers = {{ count = 8, gpus = 1 }}\ntopology = {topology}")))
}

fn lossy(setup: Setup) -> Setup {
    setup.set("priorities.lossless", "[]").set("switch.trimming.enabled", true)
}

fn faults(setup: Setup, faults: impl IntoIterator<Item = String>) -> Setup {
    setup.load("faults", &Vec::from_iter(faults).join(" }, { "))
}

/// Returns the share of the bytes that `node` sent on each of its ports.
fn shares(results: &Results, node: u32) -> Vec<f64> {
    let ports = results.rows::<PortRow>().into_iter().filter(|port| port.node == node);
    let sent = Vec::from_iter(ports.map(|port| port.sent_bytes as f64));
    sent.iter().map(|bytes| bytes / sent.iter().sum::<f64>()).collect()
}

fn resent(results: &Results) -> u64 {
    results.rows::<NodeRow>().iter().map(|node| node.resent_packets).sum()
}

#[test]
fn one_message_fills_all_planes_under_every_scheme_and_does_not_beat_its_ideal_time() {
    for scheme in SCHEMES {
        for selection in ["oblivious", "reps", "mixed"] {
            let setup = eight_planes().scheme(scheme).set("nic.path_selection", selection);
            let results = setup.flows([flow(0, 7, BYTES)]).deliver();
            let message = &results.messages()[0];
            assert_within(message.ideal_ns as f64 - ON_EIGHT_NS, 10_000.0..20_000.0);
            assert!((1.0..1.25).contains(&slowdown(message)), "{scheme}, {selection}: {message:?}");
            assert!(shares(&results, 0).iter().all(|&share| share > 0.1), "{scheme}, {selection}");
        }
    }
}

#[test]
fn a_dead_port_at_either_end_costs_about_a_seventh_under_every_scheme() {
    for scheme in SCHEMES {
        // The first message finds the dead plane, and the second shows what it costs from then on.
        let flows = [flow(0, 7, BYTES), flow(0, 7, BYTES).start_ns(20_000_000)];
        let healthy =
            lossy(eight_planes()).scheme(scheme).flows(flows).set("nic.qps", "per-message");
        let before = took_ns(&healthy.deliver().messages()[1]) as f64;
        for link in ["a = 0, b = 'leaf-0'", "a = 7, b = 'leaf-1'"] {
            let fault = format!("kind = 'link_down', {link}, at = '50us'");
            let messages = faults(healthy.clone(), [fault]).deliver().messages();
            let [first, second] = [0, 1].map(|it| took_ns(&messages[it]) as f64 / before);
            assert!(
                first < 3.0 && (1.0..1.2).contains(&second),
                "{scheme}, {link}: {first}, {second}"
            );
        }
    }
}

#[test]
fn the_packets_that_a_dead_port_takes_do_not_count_as_congestion() {
    for scheme in SCHEMES {
        let lossless = eight_planes().scheme(scheme).flows([flow(0, 7, 16 * BYTES)]);
        for healthy in [lossy(lossless.clone()), lossless] {
            let before = healthy.deliver().last_delivery_ns() as f64;
            for link in ["a = 0, b = 'leaf-0'", "a = 7, b = 'leaf-1'"] {
                let fault = format!("kind = 'link_down', {link}, at = '50us'");
                let after = faults(healthy.clone(), [fault]).deliver().last_delivery_ns() as f64;
                assert!(after < 1.3 * before, "{scheme}, {link}: {before} and {after} ns");
            }
        }
    }
}

#[test]
fn one_timeout_finds_the_only_plane_that_works() {
    for scheme in ["dcqcn", "nscc", "credit", "rccc"] {
        for (working, bytes) in (0..8).zip([1, 100_000].into_iter().cycle()) {
            let dead = (0..8).filter(|&plane| plane != working).map(|plane| {
                format!("kind = 'link_down', a = 7, b = 'leaf-{}', at = '0us'", 2 * plane + 1)
            });
            let setup = faults(eight_planes(), dead).scheme(scheme).set("nic.rto", "5ms");
            let setup = setup.flows([flow(0, 7, bytes)]);
            assert_within(setup.deliver().last_delivery_ns(), ..5_200_000);
            let probing = setup.set("nic.timeout_action", "probe");
            assert_within(probing.deliver().last_delivery_ns(), ..10_200_000);
        }
    }
}

#[test]
fn a_dead_plane_costs_no_timeout_on_a_lossless_priority() {
    for scheme in SCHEMES {
        let ring = "ranks = 'all', bytes = '16MiB', iterations = 2";
        let healthy = eight_planes().scheme(scheme).load("training", ring);
        let before_ns = healthy.deliver().last_delivery_ns();
        let fault = "kind = 'link_down', a = 7, b = 'leaf-1', at = '50us'".to_owned();
        let after_ns = faults(healthy, [fault]).deliver().last_delivery_ns();
        assert!(after_ns < before_ns + 2_000_000, "{scheme}: {before_ns} and {after_ns} ns");
    }
}

#[test]
fn pauses_are_not_taken_for_a_dead_plane() {
    let incast = eight_planes().flows((0..7).map(|src| flow(src, 7, BYTES)));
    let slow = incast.clone().set("nic.slow_receivers", "[{ hosts = '7', rate = '40Gbps' }]");
    for setup in [incast.set("switch.xoff", "20kB"), slow] {
        let results = setup.deliver();
        assert!(results.summary().pause.frames > 0);
        assert_eq!(resent(&results), 0);
    }
}

#[test]
fn a_plane_that_recovers_is_used_again() {
    let flows = [flow(0, 7, 8 * BYTES), flow(0, 7, BYTES).after([0])];
    let fault = "kind = 'link_down', a = 7, b = 'leaf-1', at = '50us', for = '500us'".to_owned();
    let setup = faults(lossy(eight_planes()), [fault]).scheme("nscc").flows(flows);
    let results = setup.set("routing.reconvergence", "10us").deliver();
    assert_within(slowdown(&results.messages()[1]), 1.0..1.05);
    assert_within(resent(&results), 1..300);
}

#[test]
fn a_paused_port_does_not_hold_up_the_others() {
    let fault = "kind = 'pause_storm', a = 'leaf-0', at = '50us', for = '2ms'".to_owned();
    let setup = faults(eight_planes(), [fault]).set("nic.qps", 8);
    let results = setup.flows((0..8).map(|_| flow(0, 3, BYTES / 8))).deliver();
    assert_within(results.last_delivery_ns() as f64, ..ON_EIGHT_NS * 1.25);
}

#[test]
fn a_receiver_that_grants_credit_fills_the_links_that_it_has_left_and_no_more() {
    for scheme in ["credit", "rccc"] {
        let fault = "kind = 'link_down', a = 7, b = 'leaf-1', at = '0us'".to_owned();
        let setup = faults(lossy(eight_planes()), [fault]).scheme(scheme);
        let results = setup.flows((0..7).map(|src| flow(src, 7, 2 * BYTES))).deliver();
        assert_within(results.last_delivery_ns() as f64 / (16.0 * ON_EIGHT_NS), 1.0..1.12);
        assert_within(resent(&results), ..7 * 2 * BYTES / 4096 / 10);
    }
}

#[test]
fn packets_leave_a_congested_plane() {
    let mut links = vec!["2 3 25Gbps 1us".to_owned(), "4 5 100Gbps 1us".to_owned()];
    links.extend([(0, 2), (1, 3), (0, 4), (1, 5)].map(|(a, b)| format!("{a} {b} 100Gbps 1us")));
    let setup = lossy(spraying(Setup::graph(2, 4, &links))).scheme("nscc");
    let results = setup.flows([flow(0, 1, BYTES)]).deliver();
    // Even shares would take 2.5 times the ideal time.
    assert_within(slowdown(&results.messages()[0]), 1.0..2.0);
}

#[test]
fn no_message_beats_its_ideal_time_on_drawn_planes() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut links, mut switches) = (Vec::new(), 0);
        for _ in 0..rng.u32(1..5) {
            let hops = rng.u32(1..4);
            let nodes =
                Vec::from_iter([0].into_iter().chain(2 + switches..2 + switches + hops).chain([1]));
            switches += hops;
            for pair in nodes.windows(2) {
                for _ in 0..rng.u32(1..3) {
                    let (gbps, ns) = (rng.choice([25, 90, 100, 400]).unwrap(), rng.u32(100..2000));
                    links.push(format!("{} {} {gbps}Gbps {ns}ns", pair[0], pair[1]));
                }
            }
        }
        let sizes = [1, 4096, 4097, 8192, rng.u64(1..100_000), rng.u64(1..2_000_000)];
        let flows = (0..).zip(sizes).map(|(ms, bytes)| flow(0, 1, bytes).start_ns(ms * 1_000_000));
        let setup = spraying(Setup::graph(2, switches, &links)).flows(flows);
        for message in setup.deliver().messages() {
            assert!(took_ns(&message) + 1 >= message.ideal_ns, "seed {seed}: {message:?}");
        }
    }
}

#[test]
fn a_collective_over_a_failing_plane_has_one_digest_on_any_number_of_threads() {
    let fault = "kind = 'crash', a = 'leaf-1', at = '30us', for = '100us'".to_owned();
    for scheme in ["nscc", "rccc"] {
        let setup = faults(lossy(eight_planes()), [fault.clone()]).scheme(scheme);
        let setup = setup.load("training", "ranks = 'all', bytes = '16MiB'");
        let digest = setup.deliver().summary().digest.clone();
        assert_eq!(setup.run_on(&Placement::Threads(3)).summary().digest, digest);
    }
}

#[test]
fn a_qp_keeps_to_one_port_under_the_ideal_profile() {
    let results = eight_planes().ideal().flows([flow(0, 7, BYTES)]).deliver();
    assert!(shares(&results, 0).contains(&1.0));
    assert_within(slowdown(&results.messages()[0]), 1.0..1.05);
}

/// `PLANE_SEEDS=2000` tries that many seeds.
#[test]
fn every_message_is_delivered_once_through_drawn_faults_that_end() {
    for seed in 0..std::env::var("PLANE_SEEDS").map_or(44, |count| count.parse().unwrap()) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let drawn = Vec::from_iter((0..rng.u32(1..6)).map(|_| {
            let (host, plane) = (rng.u32(0..8), rng.u32(0..8));
            let leaf = format!("'leaf-{}'", 2 * plane + host / 4);
            let node = rng.choice([host.to_string(), leaf.clone(), format!("'spine-{plane}'")]);
            let what = match rng.choice(["link_down", "crash", "freeze", "pause_storm", "isolate"])
            {
                Some("link_down") | None => format!("kind = 'link_down', a = {host}, b = {leaf}"),
                Some(kind) => format!("kind = '{kind}', a = {}", node.unwrap()),
            };
            format!("{what}, at = '{}us', for = '{}us'", rng.u32(0..100), rng.u32(1..20_000))
        }));
        let flows = Vec::from_iter((0..24).map(|_| {
            let (src, bytes) = (rng.u32(0..8), rng.choice([1, 5000, 300_000, 2_000_000]).unwrap());
            flow(src, (src + rng.u32(1..8)) % 8, bytes).start_ns(rng.u64(0..100_000))
        }));
        let setup = faults(eight_planes(), drawn).flows(flows);
        let setup = (if rng.bool() { lossy(setup) } else { setup })
            .scheme(SCHEMES[seed as usize % SCHEMES.len()])
            .set("nic.path_selection", rng.choice(["oblivious", "reps", "mixed"]).unwrap())
            .set("nic.qps", rng.choice(["1", "3", "per-message"]).unwrap())
            .set("nic.timeout_action", rng.choice(["resend", "probe"]).unwrap())
            .set("nic.rto", rng.choice(["100us", "5ms", "67ms"]).unwrap());
        println!("seed {seed}");
        for message in setup.deliver().messages() {
            assert!(took_ns(&message) + 1 >= message.ideal_ns, "seed {seed}: {message:?}");
        }
    }
}
