//! Collectives as NCCL runs them: where their slices go, what holds them back, and how long they take.

use std::collections::{BTreeMap, BTreeSet};

use fabric_engine::Placement;
use fabric_records::{LoadKind, MessageRow, Outcome, PortRow, Status};
use fastrand::Rng;

use crate::harness::{Results, Setup, assert_within, flow};

const OPERATIONS: [&str; 7] =
    ["all-reduce", "all-gather", "reduce-scatter", "all-to-all", "broadcast", "reduce", "gather"];

/// Servers of four GPUs on a fabric of this `kind`, with links of 400 Gb/s.
fn servers(kind: &str, count: u32) -> Setup {
    let servers = format!("servers = {{ count = {count}, gpus = 4 }}");
    Setup::new(&format!("{servers}\ntopology.kind = '{kind}'")).set("nccl.schedule", "nccl")
}

fn star(hosts: u32) -> Setup {
    Setup::star(hosts).set("nccl.schedule", "nccl")
}

fn on_network(results: &Results) -> Vec<MessageRow> {
    results.messages().into_iter().filter(MessageRow::uses_network).collect()
}

fn pairs(messages: &[MessageRow]) -> BTreeSet<(u32, u32)> {
    messages.iter().map(|message| (message.src, message.dst)).collect()
}

/// Returns the algorithm, protocol and channels of each size.
fn choices(results: &Results) -> Vec<String> {
    let choice = |load: &fabric_records::Load| match &load.kind {
        LoadKind::Collective { algorithm, nccl: Some(nccl), .. } => {
            format!("{algorithm} {} {}", nccl.protocol, nccl.channels)
        }
        other => panic!("{other:?} is not one of NCCL's collectives"),
    };
    results.summary().loads.iter().map(choice).collect()
}

/// Returns the most bytes that were ever posted and not yet acknowledged between two hosts.
fn most_outstanding(messages: &[MessageRow]) -> u64 {
    let mut changes = Vec::new();
    for message in messages {
        let (pair, bytes) = ((message.src, message.dst), message.bytes as i64);
        changes.push((pair, message.start_ns.unwrap(), bytes));
        changes.push((pair, message.acked_ns.unwrap(), -bytes));
    }
    changes.sort_unstable();
    let totals = changes.iter().scan(0, |total, &(.., bytes)| {
        *total += bytes;
        Some(*total)
    });
    totals.max().unwrap() as u64
}

#[test]
fn each_nic_carries_its_share_of_a_ring_to_one_peer_on_its_own_rail() {
    let job = "ranks = '0-11', bytes = '96MiB', algorithm = 'ring'";
    let results =
        servers("rail-only", 3).set("nccl.proto", "simple").load("training", job).deliver();
    let messages = on_network(&results);
    assert_eq!(pairs(&messages), (0..12).map(|host| (host, (host + 4) % 12)).collect());
    for host in 0..12 {
        let sent = messages.iter().filter(|it| it.src == host).map(|it| it.bytes);
        assert_eq!(sent.sum::<u64>(), 2 * 11 * (96 << 20) / 12 / 4);
    }
    // Four NICs carry 196 GB/s together.
    assert_within(
        2.0 * 11.0 * f64::from(8 << 20) / results.last_delivery_ns() as f64,
        170.0..196.1,
    );
}

#[test]
fn without_pxn_a_ring_keeps_to_its_rails_only_on_an_even_number_of_servers() {
    let crossings = |count: u32| {
        let job = format!("ranks = '0-{}', bytes = '4MiB', algorithm = 'ring'", 4 * count - 1);
        let setup = servers("rail-optimised", count).set("nccl.pxn_disable", true);
        let pairs = pairs(&on_network(&setup.load("training", &job).deliver()));
        pairs.iter().filter(|(src, dst)| src % 4 != dst % 4).count()
    };
    assert_eq!([2, 3, 4].map(crossings), [0, 4, 0]);
}

#[test]
fn pxn_keeps_an_all_to_all_on_its_rails_and_peers_come_in_nccl_s_order() {
    let job = "ranks = '0-15', bytes = '16MiB', collective = 'all-to-all'";
    let peers = |setup: Setup| pairs(&on_network(&setup.load("training", job).deliver()));
    let with_pxn = peers(servers("rail-only", 4));
    assert!(with_pxn.len() == 16 * 3 && with_pxn.iter().all(|(src, dst)| src % 4 == dst % 4));
    assert_eq!(peers(servers("rail-optimised", 4).set("nccl.pxn_disable", true)).len(), 16 * 12);

    let job = "ranks = '0-15', bytes = '16MiB', collective = 'all-to-all'";
    let mut began = BTreeMap::new();
    let in_two_waves = star(16).set("nccl.nchannels_per_net_peer", 2);
    for message in in_two_waves.load("training", job).deliver().messages() {
        if message.src == 0 {
            began.entry(message.dst).or_insert(message.ready_ns.unwrap());
        }
    }
    began.retain(|_, ready_ns| *ready_ns == 0);
    assert_eq!(BTreeSet::from_iter(began.into_keys()), [1, 3, 6, 10, 15, 5, 12, 4].into());
}

#[test]
fn a_run_that_ends_early_has_every_leg_of_what_relays_were_to_pass_on() {
    let exchange = "ranks = '0-15', bytes = '64MiB', collective = 'all-to-all'";
    let relayed = |job: &str| servers("rail-only", 4).load("training", job);
    let writes = "ranks = '0-3', bytes = '1kB', iterations = 2, \
                  checkpoint = { servers = '8', bytes = '8MB', block = '100kB' }";
    let writers = servers("rail-only", 4).set("servers.nics", 1).load("training", writes);
    let legs = |results: &Results| {
        let mut legs =
            Vec::from_iter(results.messages().iter().map(|it| (it.id, it.src, it.dst, it.bytes)));
        legs.sort_unstable();
        legs
    };
    for setup in [relayed(exchange), writers] {
        let (whole, stopped) = (setup.deliver(), setup.interrupt());
        assert!(stopped.summary().messages.unfinished() > 0);
        assert_eq!(stopped.summary().messages.total, whole.summary().messages.total);
        assert!(legs(&stopped) == legs(&whole));
    }

    // Most of a long job's messages are only counted.
    let each = relayed(exchange).deliver().summary().messages.total;
    let iterations = 6_000_000 / each;
    let stopped = relayed(&format!("{exchange}, iterations = {iterations}")).interrupt();
    assert!(stopped.summary().unlisted() > 0);
    assert_eq!(stopped.summary().messages.total, each * iterations);
}

#[test]
fn a_tree_joins_servers_and_not_gpus() {
    let job = "ranks = '0-15', bytes = '8MiB', algorithm = 'tree', channels = 1";
    let results = servers("rail-only", 4).load("training", job).deliver();
    let edges = [(0, 8), (8, 4), (8, 12)];
    assert_eq!(
        pairs(&on_network(&results)),
        edges.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect()
    );
}

#[test]
fn ranks_on_other_rails_or_without_a_nic_reach_each_other_through_hosts_outside_the_job() {
    for operation in OPERATIONS {
        let job = format!("ranks = '1,6,7,8', bytes = '2MB', collective = '{operation}'");
        for nics in [4, 2, 1] {
            servers("rail-only", 3).set("servers.nics", nics).load("training", &job).deliver();
        }
    }
}

#[test]
fn a_connection_never_has_more_than_its_buffer_outstanding() {
    for (kind, protocol, buffer) in [
        ("algorithm = 'ring'", "simple", "buffsize"),
        ("algorithm = 'ring'", "ll", "ll_buffsize"),
        ("algorithm = 'tree'", "ll128", "ll128_buffsize"),
        ("collective = 'broadcast'", "simple", "buffsize"),
    ] {
        let job = format!("ranks = '0-7', bytes = '16MiB', channels = 1, iterations = 2, {kind}");
        let setup = star(8)
            .set("nccl.proto", protocol)
            .set(&format!("nccl.{buffer}"), "256KiB")
            .set("nic.qps", 3)
            .set("nic.slow_receivers", "[{ hosts = '4', rate = '25Gbps' }]");
        let messages = setup.load("training", &job).deliver().messages();
        assert_within(most_outstanding(&messages), 64 << 10..=256 << 10);
    }
}

/// The senders' own buffers would allow 63 times 512 KiB, so only clear-to-send can keep this limit.
#[test]
fn the_receiver_of_a_gather_invites_no_more_than_its_buffers_hold() {
    let job = "ranks = '0-63', bytes = '64MiB', collective = 'gather'";
    let mut messages = star(64).load("training", job).deliver().messages();
    for message in &mut messages {
        // Count all senders together, and each slice only until it is delivered.
        message.src = 1;
        message.acked_ns = message.delivered_ns;
    }
    assert_within(most_outstanding(&messages), 1 << 20..=4 << 20);
}

#[test]
fn nothing_is_sent_to_a_late_rank_until_its_clear_to_send_has_crossed_the_fabric() {
    let job = "ranks = '0-3', bytes = '8MB', stragglers = { ranks = '2', delay = '1ms' }";
    let results = star(4).set("topology.delay", "20us").load("training", job).deliver();
    let first = results.messages().into_iter().find(|message| message.dst == 2).unwrap();
    assert_eq!((first.ready_ns, first.cleared_ns), (Some(0), Some(1_000_000)));
    assert_within(first.start_ns.unwrap(), 1_040_000..1_043_000);
    assert_eq!(results.summary().messages.delivered, results.messages().len() as u64);
    assert!(results.messages().iter().all(|message| message.bytes > 64));
}

#[test]
fn clear_to_send_waits_in_the_queues_of_its_priority() {
    let longest_wait_ns = |priority: &str| {
        // Two other hosts fill the queue towards the sender, which only its clear-to-send must pass.
        let job = "ranks = '0,1', bytes = '1MB', collective = 'send', start = '300us'";
        let setup = star(4).flows([flow(2, 0, 9_000_000), flow(3, 0, 9_000_000)]);
        let setup = setup.set("nccl.ib_fifo_priority", priority).load("training", job);
        let waits = setup.deliver().messages().into_iter();
        waits.filter_map(|it| Some(it.start_ns? - it.cleared_ns?.max(it.ready_ns?))).max().unwrap()
    };
    assert_within(longest_wait_ns("3"), 100_000..);
    assert_within(longest_wait_ns("6"), ..25_000);
}

#[test]
fn a_tiny_all_reduce_takes_the_tuner_s_latency_and_longer_cables_add_to_it() {
    let took_ns = |algorithm: &str, protocol: &str, cable: &str| {
        let job = format!("ranks = '0-7', bytes = '64B', algorithm = '{algorithm}'");
        let setup = star(8).latencies([700, 680, 680]).set("topology.delay", cable);
        setup.set("nccl.proto", protocol).load("training", &job).deliver().last_delivery_ns() as f64
    };
    assert_within(took_ns("ring", "ll", "60ns") / (6_600.0 + 14.0 * 5_000.0), 0.98..1.02);
    assert_within(took_ns("ring", "simple", "60ns") / (8_400.0 + 14.0 * 14_000.0), 0.98..1.02);
    assert_within(took_ns("tree", "ll128", "60ns") / (14_000.0 + 6.0 * 8_500.0), 0.98..1.02);
    assert_eq!(took_ns("ring", "ll", "560ns") - took_ns("ring", "ll", "60ns"), 14.0 * 1_000.0);
}

#[test]
fn the_tuner_goes_from_trees_to_rings_and_from_ll_to_simple_as_buffers_grow() {
    let job = "ranks = '0-7', bytes = ['1KiB', '1MiB', '32MiB']";
    let chosen = |setup: Setup| choices(&setup.load("training", job).deliver());
    assert_eq!(chosen(star(8)), ["tree LL 1", "ring LL128 2", "ring Simple 2"]);
    let forced = star(8).set("nccl.algo", "ring").set("nccl.proto", "simple");
    assert_eq!(
        chosen(forced.set("nccl.min_nchannels", 4)),
        ["ring Simple 1", "ring Simple 4", "ring Simple 4"]
    );
}

#[test]
fn two_servers_get_a_tree_where_nvlink_and_the_gpus_can_outrun_their_nics() {
    let run = |count: u32, gpu: &str, rate: &str, rules: &str| {
        let setup = servers("rail-optimised", count).set("servers.gpus", 8).set("servers.gpu", gpu);
        let setup = setup.set("topology.rate", rate).set("nccl.tuner_rules", rules);
        setup.load("training", "ranks = 'all', bytes = '256MiB'").deliver()
    };
    let [tree, ring] = ["nccl", "simplified"].map(|rules| run(2, "a100", "100Gbps", rules));
    assert_eq!([&tree, &ring].map(choices), [["tree LL128 16"], ["ring Simple 16"]]);
    assert_within(ring.last_delivery_ns() as f64 / tree.last_delivery_ns() as f64, 1.4..1.9);
    for (count, gpu, rate, algorithm) in [
        (2, "h100", "200Gbps", "tree"),
        // A channel of an A100 sums no faster than such a NIC sends.
        (2, "a100", "200Gbps", "ring"),
        (2, "h100", "400Gbps", "ring"),
        (2, "b200", "100Gbps", "ring"),
        (3, "a100", "100Gbps", "ring"),
    ] {
        let chosen = choices(&run(count, gpu, rate, "nccl")).remove(0);
        assert!(chosen.starts_with(algorithm), "{count} servers of {gpu} at {rate}: {chosen}");
    }
}

#[test]
fn a_protocol_s_own_latencies_slow_only_that_protocol_and_change_no_choice() {
    let run = |bytes: &str, setup: Setup| {
        let results =
            setup.load("training", &format!("ranks = '0-7', bytes = '{bytes}'")).deliver();
        (choices(&results), results.last_delivery_ns())
    };
    let slow_start = || star(8).set("nccl.ll128_start_latency", "514us");
    assert_eq!(run("1KiB", slow_start()), run("1KiB", star(8)));
    let (chosen, usual_ns) = run("1MiB", star(8));
    assert_eq!(run("1MiB", slow_start()), (chosen, usual_ns + 500_000));

    // The tree has six steps, of 5 µs by default.
    let slow_steps =
        star(8).set("nccl.network_step_latency", "1ms").set("nccl.ll_network_step_latency", "25us");
    let (chosen, usual_ns) = run("1KiB", star(8));
    assert_eq!(run("1KiB", slow_steps), (chosen, usual_ns + 6 * 20_000));
}

#[test]
fn queue_pairs_take_slices_in_turn_or_each_a_part_of_every_slice() {
    let sizes_and_qps = |is_split: bool| {
        let job = "ranks = '0,1', bytes = '16MiB', channels = 1";
        let setup =
            star(2).set("nccl.ib_qps_per_connection", 4).set("nccl.ib_split_data_on_qps", is_split);
        let mut messages = setup.load("training", job).deliver().messages();
        messages.retain(|message| message.src == 0);
        let qps = BTreeSet::from_iter(messages.iter().map(|it| it.connection));
        (BTreeSet::from_iter(messages.iter().map(|it| it.bytes)), qps.len())
    };
    assert_eq!(sizes_and_qps(false), ([1 << 20].into(), 4));
    assert_eq!(sizes_and_qps(true), ([256 << 10].into(), 4));
}

#[test]
fn a_ring_fills_every_plane_alike() {
    let job = "ranks = '0-7', bytes = '64MiB', algorithm = 'ring'";
    // At the higher rate NVLink limits the rings, so some NICs have more of them than others.
    for (rate, hosts_alike) in [("100Gbps", 8), ("400Gbps", 1)] {
        let setup = servers("multi-plane", 2).set("topology.planes", 4).set("topology.rate", rate);
        let ports = setup.load("training", job).deliver().rows::<PortRow>();
        for group in 0..8 / hosts_alike {
            let ports = ports.iter().filter(|port| port.node / hosts_alike == group);
            let sent = BTreeSet::from_iter(ports.map(|port| port.sent_bytes));
            assert_within(*sent.last().unwrap() as f64 / *sent.first().unwrap() as f64, 1.0..1.01);
        }
    }
}

#[test]
fn a_collective_inside_one_domain_takes_a_few_messages_and_the_time_of_all_its_steps() {
    for operation in OPERATIONS {
        for bytes in ["100B", "70kB", "3MB", "20MB", "333MB"] {
            for late in ["1ns", "200us"] {
                // Only the first rank of a chain holds all of it up.
                let rank = u8::from(operation != "broadcast");
                let job = format!(
                    "ranks = '0-3', bytes = '{bytes}', collective = '{operation}', \
                     stragglers = {{ ranks = '{rank}', delay = '{late}' }}"
                );
                let setup = servers("rail-only", 1).load("training", &job);
                let collapsed = setup.deliver();
                let stepwise = setup.set("nccl.collapse_in_domain", false).deliver();
                assert!(collapsed.messages().len() <= 4 * 3);
                let ratio =
                    collapsed.last_delivery_ns() as f64 / stepwise.last_delivery_ns() as f64;
                assert!((0.96..1.04).contains(&ratio), "{ratio} for {job}");
            }
        }
    }
}

#[test]
fn a_collective_inside_a_domain_of_many_servers_takes_the_time_of_all_its_steps() {
    for (operation, bytes, channels) in
        [("broadcast", "4MiB", 32), ("reduce", "1MiB", 32), ("all-to-all", "200KiB", 2)]
    {
        let job = format!("ranks = '0-35', bytes = '{bytes}', collective = '{operation}'");
        let setup = servers("rail-optimised", 18).set("servers.gpu", "gb200");
        let setup = setup.set("nccl.max_nchannels", channels).load("training", &job);
        let usual = setup.deliver();
        let stepwise = setup.set("nccl.collapse_in_domain", false).deliver();
        let ratio = usual.last_delivery_ns() as f64 / stepwise.last_delivery_ns() as f64;
        assert!((0.96..1.04).contains(&ratio), "{ratio} for {job}");
    }
}

/// Draws servers, a job on some of their GPUs, NCCL's settings, and for every second seed some faults.
fn random_job(seed: u64) -> Setup {
    let rng = &mut Rng::with_seed(seed);
    let (count, nics) = (rng.u32(1..6), rng.choice([1, 2, 4, 4, 8]).unwrap());
    let mut hosts = Vec::from_iter(0..4 * count);
    rng.shuffle(&mut hosts);
    hosts.truncate(rng.usize(2..=hosts.len()));
    let list = Vec::from_iter(hosts.iter().map(u32::to_string)).join(",");
    let job = format!(
        "ranks = '{list}', collective = '{}', bytes = ['{}B', '{}B'], iterations = 2, \
         stragglers = {{ ranks = 1, jitter = '40us' }}",
        OPERATIONS[seed as usize / 2 % OPERATIONS.len()],
        rng.u32(1..2_000),
        rng.u32(1..900_000),
    );
    let is_rail_only = rng.bool();
    let mut setup = servers(if is_rail_only { "rail-only" } else { "rail-optimised" }, count)
        .scheme(rng.choice(["pfc-only", "dcqcn", "hpcc", "credit"]).unwrap())
        .set("servers.nics", nics)
        .set("nic.give_up_after", "3ms")
        .set("nccl.pxn_disable", !is_rail_only && rng.bool())
        .set("nccl.algo", rng.choice(["ring", "tree"]).unwrap())
        .set("nccl.proto", rng.choice(["ll", "ll128", "simple"]).unwrap())
        .set("nccl.ib_qps_per_connection", rng.u32(1..4))
        .set("nccl.ib_split_data_on_qps", rng.bool())
        .set("nccl.ib_fifo_priority", rng.choice([3, 6]).unwrap())
        .set("nccl.collapse_in_domain", rng.bool())
        .load("training", &job);
    for buffer in ["buffsize", "ll_buffsize", "ll128_buffsize"] {
        setup = setup.set(&format!("nccl.{buffer}"), format!("{}kB", rng.u32(20..400)));
    }
    if seed % 2 == 1 {
        let (kind, host) =
            (rng.choice(["crash", "freeze", "isolate"]).unwrap(), rng.u32(..4 * count));
        let (at, lasts) =
            (rng.u32(1..200), rng.choice([", for = '500us'", ", for = '9ms'", ""]).unwrap());
        setup = setup
            .set("faults", format!("[{{ kind = '{kind}', a = {host}, at = '{at}us'{lasts} }}]"));
    }
    setup
}

/// `NCCL_SEEDS=2000` tries that many seeds.
#[test]
fn random_jobs_end_under_faults_with_one_result_on_any_number_of_threads() {
    let mut failures = 0;
    for seed in 0..std::env::var("NCCL_SEEDS").map_or(70, |text| text.parse().unwrap()) {
        let setup = random_job(seed);
        let results = setup.run();
        assert_eq!(results.summary().status, Status::Finished, "seed {seed}");
        let messages = results.messages();
        let ids = BTreeSet::from_iter(messages.iter().map(|message| message.id));
        assert_eq!(ids.len(), messages.len(), "seed {seed}");
        assert_eq!(messages.len() as u64, setup.experiment().planned_messages(), "seed {seed}");
        let has_failed = messages.iter().any(|message| message.outcome != Outcome::Delivered);
        assert!(!has_failed || seed % 2 == 1, "seed {seed}");
        failures += u32::from(has_failed);
        let threaded = setup.run_on(&Placement::ScriptedThreadCounts(vec![3, 2, 4, 1]));
        assert_eq!(threaded.summary().digest, results.summary().digest, "seed {seed}");
    }
    assert!(failures > 0, "these faults are too tame");
}

#[test]
fn a_run_that_stops_early_lists_each_slice_once() {
    let setup = Setup::star(6)
        .set("nccl.schedule", "nccl")
        .set("watchdog.action", "off")
        .load("training", "ranks = '0-3', bytes = '1MiB', collective = 'all-gather'");
    let ids = |results: Results| Vec::from_iter(results.messages().iter().map(|it| it.id));
    let all = ids(setup.deliver());
    for micros in (10..80).step_by(5) {
        let storm = format!("kind = 'pause_storm', a = 2, at = '{micros}us'");
        assert_eq!(ids(setup.clone().load("faults", &storm).run()), all, "{micros}");
    }
}

#[test]
fn a_nic_of_400_gbps_has_four_channels_and_one_of_100_has_two() {
    for (rate, expected) in [("100Gbps", "ring Simple 2"), ("400Gbps", "ring Simple 4")] {
        let setup = star(2).set("topology.rate", rate).set("nccl.proto", "simple");
        let results =
            setup.load("training", "ranks = 2, bytes = '1MiB', algorithm = 'ring'").deliver();
        assert_eq!(choices(&results), [expected]);
    }
}

#[test]
fn rings_enter_a_rack_of_72_gpus_by_only_as_many_nics_as_nvlink_can_feed() {
    let racks = "servers = { count = 36, gpu = 'gb200' }\ntopology.kind = 'rail-only'";
    // The tuner would take LL, which uses only three channels for so few bytes.
    let setup = Setup::new(racks).set("nccl.schedule", "nccl").set("nccl.proto", "simple");
    let results = setup.load("training", "ranks = 144, bytes = '2MiB', collective = 'broadcast'");
    let entries = pairs(&on_network(&results.deliver())).into_iter().filter(|it| it.1 >= 72);
    assert_eq!(entries.count(), 16);
}

#[test]
fn a_send_has_channels_by_the_rate_and_the_peers_and_a_small_one_has_smaller_messages() {
    for (rate, ranks, kib_per_peer, expected) in [
        ("100Gbps", 2, 1024, (1, 128)),
        ("400Gbps", 2, 1024, (4, 128)),
        ("400Gbps", 2, 256, (2, 64)),
        ("400Gbps", 2, 64, (1, 32)),
        ("400Gbps", 16, 1024, (2, 128)),
        ("400Gbps", 17, 1024, (1, 128)),
    ] {
        let bytes = ranks * kib_per_peer;
        let job = format!("ranks = {ranks}, bytes = '{bytes}KiB', collective = 'all-to-all'");
        let results = star(ranks).set("topology.rate", rate).load("training", &job).deliver();
        assert_eq!(choices(&results), [format!("direct Simple {}", expected.0)], "{rate}: {job}");
        assert!(results.messages().iter().all(|it| it.bytes == expected.1 << 10), "{rate}: {job}");
    }
}

#[test]
fn the_tuner_chooses_among_the_protocols_that_each_collective_is_allowed() {
    let protocol = |list: &str, collective: &str, bytes: &str| {
        let job = format!("ranks = 4, bytes = '{bytes}', collective = '{collective}'");
        let results = star(4).set("nccl.proto", list).load("training", &job).deliver();
        choices(&results)[0].split(' ').nth(1).unwrap().to_owned()
    };
    assert_eq!(protocol("none", "all-reduce", "1MiB"), "LL128");
    assert_ne!(protocol("^LL128", "all-reduce", "1MiB"), "LL128");
    assert_eq!(protocol("allreduce:LL", "all-reduce", "64MiB"), "LL");
    assert_eq!(protocol("allreduce:LL", "all-gather", "64MiB"), "Simple");
}

/// NCCL's own estimates for these servers are least for LL up to 3 MB, and for LL128 up to 390 MB.
#[test]
fn the_tuner_counts_a_step_for_each_rank_of_a_broadcast_whose_rings_differ() {
    let protocols = |gpus: u32, collective: &str| {
        let sizes = "['512KiB', '64MiB', '1GiB']";
        let job = format!("ranks = 'all', collective = '{collective}', bytes = {sizes}");
        let setup = servers("rail-optimised", 4).set("servers.gpus", gpus);
        let setup = setup.set("topology.rate", "400Gbps").set("until", "1us");
        let chosen = choices(&setup.load("training", &job).run());
        Vec::from_iter(chosen.iter().map(|it| it.split(' ').nth(1).unwrap().to_owned()))
    };
    for collective in ["broadcast", "reduce"] {
        assert_eq!(protocols(8, collective), ["LL", "LL128", "Simple"]);
        assert_eq!(protocols(1, collective), ["LL128", "Simple", "Simple"]);
    }
}
