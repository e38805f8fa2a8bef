//! Transfers inside a scale-up domain: how they share bandwidth, and what faults do to them.

use fabric_engine::Placement;
use fabric_records::{DeliveryRow, Outcome, Status, Via};
use fastrand::Rng;

use crate::harness::{Flow, Results, Setup, flow, took_ns};

/// At 800 Gb/s, this many bytes take 10 µs.
const MB: u64 = 1_000_000;
const LATENCY_NS: u64 = 500;

/// Two servers of four GPUs, with a leaf for each rail and one spine.
fn two_servers() -> Setup {
    let mut file = "15 4 2 5 20 H100\n8 9 10 11 12 13 14\n".to_owned();
    for gpu in 0..8 {
        file += &format!("{gpu} {} 800Gbps 250ns 0\n", 8 + gpu / 4);
        file += &format!("{gpu} {} 100Gbps 1us 0\n", 10 + gpu % 4);
    }
    file.extend((10..14).map(|leaf| format!("{leaf} 14 100Gbps 1us 0\n")));
    Setup::new("topology = { kind = 'file', file = 'topology.txt' }").file("topology.txt", file)
}

fn delivery_times(results: &Results) -> Vec<u64> {
    results.messages().iter().map(|it| it.delivered_ns.expect("it was delivered")).collect()
}

#[test]
fn a_lone_transfer_takes_the_latency_and_its_size_over_the_rate_and_uses_no_link() {
    for bytes in [0, 100, MB, 1000 * MB] {
        let results = two_servers().flows([flow(0, 1, bytes)]).deliver();
        let message = &results.messages()[0];
        assert_eq!(message.delivered_ns, Some(LATENCY_NS + bytes / 100));
        assert_eq!(took_ns(message), 2 * LATENCY_NS + bytes / 100);
        assert_eq!((message.ideal_ns, message.via), (took_ns(message), Via::ScaleUp));
        assert_eq!(results.summary().link_transmissions, 0);
    }
}

#[test]
fn a_message_to_another_server_takes_the_network() {
    let results = two_servers().flows([flow(0, 4, MB)]).deliver();
    assert_eq!(results.messages()[0].via, Via::Network);
}

#[test]
fn progress_follows_the_packets_and_not_the_bytes_inside_a_domain() {
    // The network takes 1.7 ms for its message. The other is 500 times as large, and begins later.
    let flows = [flow(0, 4, 20 * MB), flow(1, 2, 10_000 * MB).start_ns(5_000_000)];
    let shares = two_servers().flows(flows).progress();
    assert!((0.4..0.6).contains(&shares[8]), "{shares:?}");
    assert_eq!(shares.last(), Some(&1.0));
}

#[test]
fn the_progress_of_a_job_with_tensor_parallelism_ends_near_one() {
    let job = "servers.count = 4\ntopology = { kind = 'rail-optimised', servers_per_leaf = 2 }\n\
               [[jobs]]\nranks = 32\nparallelism = { tensor = 8, pipeline = 2, data = 2 }\n\
               model = { parameters = 1e8, layers = 4, hidden = 1024, sequence = 1024 }";
    let shares = Setup::new(job).progress();
    assert!(shares[shares.len() - 1] > 0.95 && shares[shares.len() / 2] < 0.9, "{shares:?}");
}

#[test]
fn several_senders_together_get_the_rate_of_their_receiver_and_no_more() {
    let results = two_servers().flows((1..4).map(|src| flow(src, 0, MB))).deliver();
    assert_eq!(delivery_times(&results), [30_000 + LATENCY_NS; 3]);
}

#[test]
fn several_receivers_share_the_rate_of_their_sender() {
    let results = two_servers().flows((1..4).map(|dst| flow(0, dst, MB))).deliver();
    assert_eq!(delivery_times(&results), [30_000 + LATENCY_NS; 3]);
}

#[test]
fn the_two_directions_of_a_link_are_independent() {
    let results = two_servers().flows([flow(0, 1, MB), flow(1, 0, MB)]).deliver();
    assert_eq!(delivery_times(&results), [10_000 + LATENCY_NS; 2]);
}

#[test]
fn a_small_message_does_not_wait_for_a_large_one_of_another_connection() {
    for (src, dst) in [(0, 2), (2, 1)] {
        let flows = [flow(0, 1, 100 * MB), flow(src, dst, 10_000).start_ns(5_000)];
        let times = delivery_times(&two_servers().flows(flows).deliver());
        assert_eq!(times, [1_000_100 + LATENCY_NS, 5_200 + LATENCY_NS]);
    }
}

#[test]
fn messages_of_one_connection_follow_each_other_without_a_gap() {
    let flows = [flow(0, 1, MB), flow(0, 1, 0), flow(0, 1, 100), flow(0, 1, MB)];
    let times = delivery_times(&two_servers().flows(flows).deliver());
    assert_eq!(times, [10_000, 10_000, 10_001, 20_001].map(|it| it + LATENCY_NS));
}

#[test]
fn a_freeze_or_an_isolation_suspends_a_transfer_and_a_crash_restarts_it() {
    for node in [0, 1] {
        let delivered_ns = |kind| {
            let fault = format!("kind = '{kind}', a = {node}, at = '4us', for = '50us'");
            delivery_times(&two_servers().flows([flow(0, 1, MB)]).load("faults", &fault).deliver())
                [0]
        };
        assert_eq!(delivered_ns("freeze"), 60_000 + LATENCY_NS);
        assert_eq!(delivered_ns("isolate"), 60_000 + LATENCY_NS);
        assert_eq!(delivered_ns("crash"), 64_000 + LATENCY_NS);
        assert_eq!(delivered_ns("pause_storm"), 10_000 + LATENCY_NS);
    }
}

#[test]
fn a_gpu_that_never_returns_fails_its_messages_and_those_that_wait_for_them() {
    let flows = [flow(0, 1, MB), flow(0, 1, MB), flow(1, 2, MB).after([0]), flow(0, 2, MB)];
    let setup = two_servers().flows(flows).load("faults", "kind = 'crash', a = 1, at = '4us'");
    let results = setup.run();
    assert_eq!(results.summary().status, Status::Finished);
    let outcomes = Vec::from_iter(results.messages().iter().map(|it| it.outcome));
    assert_eq!(outcomes, [Outcome::Failed, Outcome::Failed, Outcome::Failed, Outcome::Delivered]);
}

/// Flows of which most stay in their server, many start together, and half wait for another.
fn random_flows(rng: &mut Rng) -> Vec<Flow> {
    Vec::from_iter((0..200).map(|id| {
        let src = rng.u32(..8);
        let dst =
            if rng.u8(..5) == 0 { (src + 4) % 8 } else { src / 4 * 4 + (src + rng.u32(1..4)) % 4 };
        let bytes = rng.choice([0, 100, 50_000, 400_000]).unwrap();
        let after = (id > 0 && rng.bool()).then(|| rng.u64(..id));
        flow(src, dst, bytes).start_ns(rng.u64(..200) * 500).after(after)
    }))
}

/// Draws messages inside and between the servers, some of which wait for others, and faults, some of
/// which outlast the senders' patience.
fn random_load(rng: &mut Rng) -> Setup {
    let flows = random_flows(rng);
    let faults = Vec::from_iter((0..4).map(|_| {
        let kind = rng.choice(["crash", "freeze", "isolate"]).unwrap();
        let (at, lasts) = (rng.u64(..300) * 500, rng.choice([1, 500, 30_000, 2_000_000]).unwrap());
        format!("kind = '{kind}', a = {}, at = '{at}ns', for = '{lasts}ns'", rng.u32(..8))
    }));
    let setup = two_servers().flows(flows).load("faults", &faults.join(" }, { "));
    let qps = if rng.bool() { "per-message" } else { "1" };
    setup.set("nic.give_up_after", "1ms").set("nic.rto", "200us").set("nic.qps", qps)
}

#[test]
fn under_random_faults_messages_arrive_once_and_in_order_on_any_number_of_threads() {
    for seed in 0..12 {
        let setup = random_load(&mut Rng::with_seed(seed));
        let results = setup.run();
        assert_eq!(results.summary().status, Status::Finished, "seed {seed}");
        let mut deliveries = results.rows::<DeliveryRow>();
        deliveries.sort_by_key(|it| it.connection);
        let is_in_order = |pair: &[DeliveryRow]| {
            pair[0].connection != pair[1].connection || pair[0].sequence < pair[1].sequence
        };
        assert!(deliveries.windows(2).all(is_in_order), "seed {seed}");
        for message in results.messages() {
            let is_delivered = deliveries.iter().any(|it| it.id == message.id);
            assert!(is_delivered || message.outcome == Outcome::Failed, "seed {seed}");
        }
        let threaded = setup.run_on(&Placement::ScriptedThreadCounts(vec![3, 2, 4, 1]));
        assert_eq!(threaded.summary().digest, results.summary().digest, "seed {seed}");
    }
}

/// A link runs in turns only if no outage is to come. One that begins after the load must change nothing.
#[test]
fn a_link_that_runs_in_turns_gives_the_times_of_one_that_takes_each_event() {
    let ring = "ranks = '0-7', bytes = '3MB', iterations = 2";
    let exchange = "ranks = '0-7', collective = 'all-to-all', bytes = '2MB'";
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let (flows, qps) = (random_flows(rng), rng.choice(["per-message", "1"]).unwrap());
        let setup = || {
            let setup = two_servers().flows(flows.clone()).set("nic.qps", qps);
            setup.set("nccl.schedule", "nccl").load("training", [ring, exchange][seed as usize % 2])
        };
        let late = |host| format!("kind = 'isolate', a = {host}, at = '50ms', for = '1us'");
        let one_by_one = setup().load("faults", &[0, 4].map(late).join(" }, { ")).deliver();
        let in_turns = setup().deliver();
        assert!(in_turns.last_delivery_ns() < 50_000_000, "seed {seed}");
        assert_eq!(in_turns.messages(), one_by_one.messages(), "seed {seed}");
    }
}

/// Returns when a send inside a domain starts, under these `faults`. Its receiver posts the clear-to-send at
/// 1 ms, and 64 bytes would have the slow link for 512 ns.
fn start_of_send_to_late_rank(faults: &[&str]) -> u64 {
    let servers = "count = 2, gpus = 2, scale_up_rate = '1Gbps', scale_up_latency = '2us'";
    let job = "ranks = '0-1', collective = 'send', bytes = '1kB', \
               stragglers = { ranks = '1', delay = '1ms' }";
    let setup = Setup::new(&format!("servers = {{ {servers} }}\ntopology.kind = 'rail-only'"));
    let setup = setup.set("nccl.schedule", "nccl").load("training", job);
    let setup = faults.iter().fold(setup, |setup, fault| setup.load("faults", fault));
    setup.deliver().messages()[0].start_ns.unwrap()
}

#[test]
fn a_clear_to_send_takes_only_the_latency_unless_an_outage_suspends_it() {
    assert_eq!(start_of_send_to_late_rank(&[]), 1_002_000);
    for node in [0, 1] {
        let start_ns = |at, length| {
            let fault = format!("kind = 'isolate', a = {node}, at = '{at}', for = '{length}'");
            start_of_send_to_late_rank(&[&fault])
        };
        assert_eq!(start_ns("100us", "50us"), 1_002_000, "after an outage");
        assert_eq!(start_ns("1003us", "50us"), 1_002_000, "before an outage");
        assert_eq!(start_ns("950us", "100us"), 1_052_512, "posted during an outage");
        assert_eq!(start_ns("1001us", "49us"), 1_050_512, "on its way when one begins");
    }
}
