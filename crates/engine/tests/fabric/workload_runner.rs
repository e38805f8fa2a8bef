//! Workloads that are driven through the model's public interface by a network without NICs or packets.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::hand_over::{HandOver, HostState, UnderWay};
use fabric_model::ids::NodeId;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::{Bytes, Duration, Rate, Time};
use fabric_model::workload::{ReadyMessage, Workload};
use fabric_model::{Fabric, Node, Outbox, WorkloadRunner};
use fabric_records::OperationRow;

use crate::harness::{Setup, assert_within, flow};

const LATENCY: Duration = Duration::from_micros(5);
const GIVE_UP_AFTER: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Delivered,
    Acked,
    GivenUp,
}

/// A network in which each host sends one message at a time at 100 Gb/s, and nothing else is shared. It
/// gives up on a message to or from any host that has a fault.
struct Network {
    fabric: Fabric,
    /// The runner of each host, by id.
    runners: Vec<WorkloadRunner>,
    link_free_at: Vec<Time>,
    /// What will happen to each message, with its sender, by time and then in the order of adding.
    outcomes: BTreeMap<(Time, usize), (Outcome, NodeId, ReadyMessage)>,
    added: usize,
    now: Time,
    out: Outbox,
    /// How many slices the coarse units that have ended stand for, beyond one each.
    further_slices: u64,
}

impl Network {
    fn of(setup: &Setup) -> Self {
        let experiment = setup.experiment();
        let (fabric, builder) = (experiment.fabric.clone(), experiment.workload_builder());
        let runner = |host| WorkloadRunner::new(&fabric, host, builder.workload(host));
        let runners = Vec::from_iter(fabric.topology.hosts().map(runner));
        let link_free_at = vec![Time::ZERO; runners.len()];
        let (outcomes, out) = (BTreeMap::new(), Outbox::default());
        Self {
            fabric,
            runners,
            link_free_at,
            outcomes,
            added: 0,
            now: Time::ZERO,
            out,
            further_slices: 0,
        }
    }

    fn coarse(self) -> Self {
        self.coarse_with_joins(false)
    }

    fn coarse_with_joins(mut self, joins_channels: bool) -> Self {
        for runner in &mut self.runners {
            runner.use_coarse_units(&self.fabric, true, joins_channels);
        }
        self
    }

    fn add(&mut self, at: Time, outcome: Outcome, src: NodeId, message: ReadyMessage) {
        self.added += 1;
        self.outcomes.insert((at, self.added), (outcome, src, message));
    }

    /// Handles everything that happens before `until`.
    fn run(&mut self, until: Time) {
        loop {
            let first = self.runners.iter().min_by_key(|it| it.next_timer()).unwrap();
            let (mut host, timer) = (first.host(), first.next_timer());
            let next = self.outcomes.keys().next().map_or(Time::NEVER, |&(at, _)| at);
            if timer.min(next) >= until {
                return;
            }
            self.now = timer.min(next);
            if timer < next {
                self.runners[host.index()].on_timer(&self.fabric, self.now, &mut self.out);
            } else {
                let (_, (outcome, src, message)) = self.outcomes.pop_first().unwrap();
                host = self.report(outcome, src, message);
            }
            self.send_what_is_due(host);
            for arrival in self.out.arrivals.drain(..) {
                self.runners[arrival.node.index()].receive(arrival);
            }
        }
    }

    /// Tells a runner of an `outcome`, and returns its host.
    fn report(&mut self, outcome: Outcome, src: NodeId, ready: ReadyMessage) -> NodeId {
        let host = if outcome == Outcome::Delivered { ready.message.dst } else { src };
        let Self { fabric, runners, now, out, .. } = self;
        let runner = &mut runners[host.index()];
        let ending = match outcome {
            Outcome::Delivered => {
                runner.on_delivered(fabric, *now, &ready, out);
                self.add(self.now + LATENCY, Outcome::Acked, src, ready);
                return host;
            }
            Outcome::Acked => {
                runner.on_acked(fabric, *now, &ready, out);
                Ending::Acked
            }
            Outcome::GivenUp => {
                runner.on_given_up(fabric, *now, &ready, false, out);
                Ending::Failed
            }
        };
        if !ready.message.id.is_clear_to_send() {
            self.further_slices += u64::from(ready.slices()) - 1;
            let event = Event::Ended { message: ready.message, posting: None, ending };
            out.records.push(Record { at: *now, node: src, event });
        }
        host
    }

    fn send_what_is_due(&mut self, src: NodeId) {
        for ready in Vec::from_iter(self.runners[src.index()].take_due()) {
            if self.fabric.faults.iter().any(|it| [src, ready.message.dst].contains(&it.node)) {
                self.add(self.now + GIVE_UP_AFTER, Outcome::GivenUp, src, ready);
                continue;
            }
            let on_link = Rate::REFERENCE.byte_time().times(ready.message.bytes);
            let sent_at = self.link_free_at[src.index()].max(self.now) + on_link;
            self.link_free_at[src.index()] = sent_at;
            self.add(sent_at + LATENCY, Outcome::Delivered, src, ready);
        }
    }

    /// Runs the load to its end, and returns all records.
    fn finish(mut self) -> Vec<Record> {
        self.run(Time::NEVER);
        for runner in self.runners {
            assert_eq!(runner.progress(&self.fabric, false).busy_hosts, 0);
            runner.finish(&self.fabric, self.now, &mut self.out);
        }
        self.out.records
    }

    /// Hands the load to packet-level hosts `now`, runs it to its end there, and returns all records.
    fn finish_with_packets(mut self, now: Time) -> Vec<Record> {
        self.run(now);
        self.now = now;
        let mut under_way = vec![Vec::new(); self.runners.len()];
        for (outcome, src, message) in std::mem::take(&mut self.outcomes).into_values() {
            match outcome {
                Outcome::Delivered => under_way[src.index()].push(message),
                Outcome::Acked | Outcome::GivenUp => _ = self.report(outcome, src, message),
            }
        }
        assert!(under_way.iter().any(|messages| !messages.is_empty()));

        let Self { fabric, mut runners, mut out, .. } = self;
        for arrival in out.arrivals.drain(..) {
            runners[arrival.node.index()].receive(arrival);
        }
        let hosts =
            runners.into_iter().zip(under_way).map(|(runner, it)| host_state(runner, it, now));
        let mut hand_over = HandOver { now, hosts: hosts.collect() };
        hand_over.split_units(&fabric);
        let idle = |id| Node::new(&fabric, id, Workload::default());
        let mut nodes = Vec::from_iter(fabric.topology.nodes().map(idle));
        for (node, HostState { runner, clear_to_sends, .. }) in
            nodes.iter_mut().zip(hand_over.hosts)
        {
            let messages = clear_to_sends.into_iter().map(|it| it.message).collect();
            node.advance(&fabric, std::iter::empty(), now, &mut out);
            node.take_over(&fabric, now, runner, messages, &mut out);
        }
        let mut until = now;
        while nodes.iter().any(|node| node.progress(&fabric).busy_hosts > 0) {
            until = until + Duration::from_nanos(500);
            assert!(until.elapsed() < Duration::from_millis(100), "the load does not end");
            for node in &mut nodes {
                let due = out.arrivals.extract_if(.., |it| it.node == node.id() && it.at < until);
                let mut due = Vec::from_iter(due);
                due.sort_by_key(|it| (it.at, it.port));
                node.advance(&fabric, due.into_iter(), until, &mut out);
            }
        }
        out.records
    }
}

/// Returns the state of a host whose `messages` are on no QP. Half of each coarse unit has arrived.
fn host_state(mut runner: WorkloadRunner, mut messages: Vec<ReadyMessage>, now: Time) -> HostState {
    messages.extend(runner.take_due());
    let under_way = |message: ReadyMessage| {
        let arrived = Bytes(message.message.bytes.0 / 2);
        UnderWay { message, posted_at: now, sent: arrived, arrived, is_delivered: false }
    };
    HostState {
        runner,
        qps: Vec::new(),
        clear_to_sends: messages.into_iter().map(under_way).collect(),
    }
}

/// Returns the ids of the messages that ended in this way, in ascending order.
fn ids(records: &[Record], wanted: Ending) -> Vec<u64> {
    let mut ids = Vec::from_iter(records.iter().filter_map(|record| match record.event {
        Event::Ended { message, ending, .. } if ending == wanted => Some(message.id.0),
        _ => None,
    }));
    ids.sort_unstable();
    ids
}

fn ids_with_packets(setup: &Setup) -> Vec<u64> {
    setup.deliver().messages().iter().map(|row| row.id).collect()
}

/// Returns how each operation of a job ended, and when.
fn operations(records: &[Record]) -> Vec<(Ending, Time)> {
    let operations = records.iter().filter_map(|record| match &record.event {
        Event::OperationEnded(operation) => Some((operation.ending, record.at)),
        _ => None,
    });
    operations.collect()
}

/// Two servers of two GPUs, whose collectives use both the network and the scale-up domains.
fn servers() -> Setup {
    Setup::star(4).set("servers.gpus", 2).set("servers.scale_up_latency", "1us")
}

/// A job with a pipeline of two stages, whose layers take 100 µs forward.
fn job(setup: Setup) -> Setup {
    let keys = "ranks = '0-3', model = { parameters = 1e6, layers = 4, hidden = 64, sequence = 64 }, \
                compute.forward = '100us', parallelism = { pipeline = 2, micro_batches = 2 }";
    setup.load("jobs", keys)
}

#[test]
fn a_ring_takes_the_time_that_the_network_gives_its_steps() {
    let ring = Setup::star(4).load("training", "ranks = 'all', bytes = '4MB'").textbook();
    let records = Network::of(&ring).finish();
    assert_eq!(ids(&records, Ending::Acked), ids_with_packets(&ring));
    // Each of the six steps sends 1 MB in 80 µs and waits for the latency, and the last ACK does too.
    let end = records.iter().map(|record| record.at).max().unwrap();
    assert_eq!(end.elapsed(), Duration::from_micros(6 * 85 + 5));
}

#[test]
fn every_kind_of_load_sends_the_messages_that_it_sends_with_packets() {
    let chain = [flow(0, 2, 9000), flow(3, 1, 9000).after([0]), flow(0, 1, 9000).after([1])];
    for setup in [
        servers().load("training", "ranks = 'all', bytes = '8MiB', iterations = 2"),
        servers().load("training", "ranks = 'all', bytes = '1MiB', collective = 'all-to-all'"),
        servers().load("reads", "servers = '1-3', clients = '0', bytes = '1MB'"),
        servers().flows(chain),
        job(servers()),
    ] {
        for learns in ["at-delivery", "at-ack"] {
            let setup = setup.clone().set("dependencies.receiver_learns", learns);
            let records = Network::of(&setup).finish();
            assert_eq!(ids(&records, Ending::Acked), ids_with_packets(&setup), "{setup:?}");
        }
    }
}

#[test]
fn a_job_ends_every_operation_at_about_the_time_that_it_does_with_packets() {
    let setup = job(servers());
    let rows = setup.deliver().rows::<OperationRow>();
    let ended = operations(&Network::of(&setup).finish());
    assert_eq!(ended.len(), rows.len());
    assert!(ended.iter().all(|&(ending, _)| ending == Ending::Acked));
    let end_ns = ended.iter().map(|(_, at)| at.as_nanos()).max().unwrap();
    let with_packets_ns = rows.iter().filter_map(|row| row.ended_ns).max().unwrap();
    assert_within(end_ns as f64 / with_packets_ns as f64, 0.95..1.05);
}

#[test]
fn a_crash_fails_what_depends_on_the_host_and_leaves_nothing_waiting() {
    let crash = |setup: Setup| setup.load("faults", "kind = 'crash', a = 2, at = '0us'");
    let flows = [flow(0, 2, 9000), flow(3, 1, 9000).after([0]), flow(0, 3, 9000), flow(3, 2, 9000)];
    let records = Network::of(&crash(servers().flows(flows))).finish();
    assert_eq!(
        (ids(&records, Ending::Failed), ids(&records, Ending::Acked)),
        (vec![0, 1, 3], vec![2])
    );

    let ended = operations(&Network::of(&crash(job(servers()))).finish());
    let failed = BTreeSet::from_iter(ended.iter().map(|&(ending, _)| ending == Ending::Failed));
    assert_eq!(failed, BTreeSet::from([false, true]));
    assert!(ended.iter().all(|(ending, _)| !matches!(ending, Ending::Unfinished(_))));
}

#[test]
fn packet_hosts_finish_a_collective_that_they_take_over_and_send_no_message_twice() {
    let setup = servers().load("training", "ranks = 'all', bytes = '8MiB', iterations = 2");
    for micros in [100, 333, 500] {
        let now = Time::ZERO + Duration::from_micros(micros);
        let records = Network::of(&setup).finish_with_packets(now);
        assert_eq!(ids(&records, Ending::Acked), ids_with_packets(&setup));
    }
}

/// Loads with each kind of coarse unit, and with sizes that divide unevenly.
fn loads_with_coarse_units() -> Vec<Setup> {
    let servers = || Setup::star(8).set("servers.gpus", 4).set("servers.scale_up_latency", "1us");
    let training =
        |keys| servers().load("training", &format!("bytes = '33000001B', iterations = 2, {keys}"));
    let experts = "ranks = 'all', compute.forward = '10us', parallelism = { pipeline = 2, expert = 2, micro_batches = 2 }, \
                   model = { parameters = 2e7, layers = 2, hidden = 1000, sequence = 999, experts = 4, \
                   experts_per_token = 2, expert_parameters = 1e7 }";
    vec![
        training("ranks = 'all', collective = 'all-to-all'"),
        training("ranks = 'all', collective = 'all-to-all'")
            .set("nic.qps", 3)
            .set("nccl.ib_split_data_on_qps", true),
        training("ranks = 'all', collective = 'all-to-all'").set("nccl.pxn_disable", true),
        training("ranks = 'all', collective = 'gather'"),
        training("ranks = 'all', algorithm = 'tree'"),
        training("ranks = 'all', algorithm = 'ring'"),
        Setup::star(12)
            .load("training", "ranks = 'all', bytes = '30MB', collective = 'all-to-all'")
            .set("nccl.max_nchannels", 1),
        servers().load("jobs", experts),
    ]
}

/// Those loads, each with whether its all-to-alls join their channels. Slices that take QPs in turn have units only then.
fn with_and_without_joins() -> impl Iterator<Item = (Setup, bool)> {
    let in_turn = loads_with_coarse_units().swap_remove(0).set("nccl.ib_qps_per_connection", 3);
    loads_with_coarse_units().into_iter().flat_map(both_ways).chain([(in_turn, true)])
}

fn both_ways(setup: Setup) -> [(Setup, bool); 2] {
    [(setup.clone(), false), (setup, true)]
}

/// Rings that are long enough to be dilated: with and without relays, stripes and halved chunks.
fn dilated_rings() -> Vec<Setup> {
    let ring = |hosts, protocol: &str| {
        let keys = "ranks = 'all', bytes = '4000001B', iterations = 2, algorithm = 'ring'";
        Setup::star(hosts)
            .set("nccl.max_nchannels", 2)
            .set("nccl.buffsize", "64KiB")
            .set("nccl.proto", protocol)
            .load("training", keys)
    };
    let striped = |setup: Setup| setup.set("nic.qps", 2).set("nccl.ib_split_data_on_qps", true);
    vec![
        ring(5, "simple"),
        striped(ring(6, "simple")),
        striped(
            ring(16, "simple")
                .set("training.bytes", "12000001B")
                .set("servers.gpus", 2)
                .set("nccl.max_nchannels", 4)
                .set("nccl.min_nchannels", 4),
        ),
        ring(48, "ll128")
            .set("servers.gpus", 2)
            .set("nccl.max_nchannels", 6)
            .set("nccl.min_nchannels", 6),
        ring(48, "ll128"),
        ring(8, "simple").set("servers.gpus", 4).set("nccl.pxn_disable", true),
        striped(ring(8, "simple").set("servers.gpus", 4)),
    ]
}

#[test]
fn packet_hosts_finish_a_dilated_ring_in_real_slices_wherever_they_take_it_over() {
    for (setup, joins) in dilated_rings().into_iter().flat_map(both_ways) {
        let rows = setup.deliver().messages();
        let sizes = BTreeMap::from_iter(rows.iter().map(|it| (it.id, it.bytes)));
        let mut whole = Network::of(&setup).coarse_with_joins(joins);
        whole.run(Time::NEVER);
        assert!(whole.further_slices > 0, "{setup:?}");
        for percent in [1, 2, 10, 25, 47, 48, 49, 50, 51, 52, 70, 98, 99] {
            let now = Time::ZERO + whole.now.elapsed().scaled(f64::from(percent) / 100.0);
            let mut network = Network::of(&setup).coarse_with_joins(joins);
            network.run(now);
            if network.outcomes.values().all(|it| it.0 != Outcome::Delivered) {
                continue;
            }
            let mut unsent = sizes.clone();
            for record in network.finish_with_packets(now) {
                if let Event::Ended { message, posting: Some(_), ending } = record.event {
                    let expected = (unsent.remove(&message.id.0), Ending::Acked);
                    assert_eq!((Some(message.bytes.0), ending), expected, "{percent}%, {setup:?}");
                }
            }
            let before =
                100.0 * unsent.values().sum::<u64>() as f64 / sizes.values().sum::<u64>() as f64;
            assert_within(before - f64::from(percent), -6.0..6.0);
        }
    }
}

#[test]
fn coarse_units_stand_for_all_the_messages_and_bytes_of_a_packet_run() {
    for (setup, joins) in
        with_and_without_joins().chain(dilated_rings().into_iter().flat_map(both_ways))
    {
        let mut network = Network::of(&setup).coarse_with_joins(joins);
        network.run(Time::NEVER);
        let (mut slices, mut bytes, mut records) = (network.further_slices, 0, 0);
        for record in network.finish() {
            let (message, count) = match record.event {
                Event::Ended { message, ending: Ending::Acked, .. } => (message, 1),
                Event::SlicesEnded(totals) => (totals.first, totals.count),
                _ => continue,
            };
            (slices, bytes, records) = (slices + count, bytes + message.bytes.0, records + 1);
        }
        let rows = setup.deliver().messages();
        let expected = (rows.len() as u64, rows.iter().map(|row| row.bytes).sum());
        assert_eq!((slices, bytes), expected, "{setup:?}");
        assert!(records < rows.len(), "{setup:?}");
    }
}

#[test]
fn a_tree_and_a_ring_take_as_long_in_coarse_units_as_in_slices() {
    for algorithm in ["tree", "ring"] {
        let keys = format!("ranks = 'all', bytes = '64MB', algorithm = '{algorithm}'");
        let setup = Setup::star(16).set("servers.gpus", 8).load("training", &keys);
        let end = |network: Network| {
            network.finish().iter().map(|it| it.at.as_nanos()).max().unwrap() as f64
        };
        assert_within(end(Network::of(&setup).coarse()) / end(Network::of(&setup)), 0.97..1.03);
    }
}

#[test]
fn packet_hosts_finish_the_coarse_units_that_they_take_over_in_real_slices() {
    for (setup, joins) in with_and_without_joins() {
        let sizes =
            BTreeMap::from_iter(setup.deliver().messages().iter().map(|it| (it.id, it.bytes)));
        for micros in [3, 30, 40, 150] {
            let now = Time::ZERO + Duration::from_micros(micros);
            let mut network = Network::of(&setup).coarse_with_joins(joins);
            network.run(now);
            if network.outcomes.values().all(|it| it.0 != Outcome::Delivered) {
                continue;
            }
            // This returns only when every rank has ended every operation.
            let records = network.finish_with_packets(now);
            let mut unsent = sizes.clone();
            for record in records {
                if let Event::Ended { message, posting: Some(_), ending } = record.event {
                    let expected = (unsent.remove(&message.id.0), Ending::Acked);
                    assert_eq!((Some(message.bytes.0), ending), expected, "{micros} µs, {setup:?}");
                }
            }
            assert!(unsent.len() < sizes.len() / 2, "{micros} µs, {setup:?}");
        }
    }
}

#[test]
fn a_crash_fails_coarse_units_and_leaves_nothing_waiting() {
    for (setup, joins) in with_and_without_joins() {
        let setup = setup.load("faults", "kind = 'crash', a = 5, at = '0us'");
        // This checks that no host is busy at the end.
        let records = Network::of(&setup).coarse_with_joins(joins).finish();
        assert!(!ids(&records, Ending::Failed).is_empty(), "{setup:?}");
    }
}

#[test]
fn a_lazy_node_that_nothing_reaches_is_not_built_and_records_what_a_built_one_does() {
    let experiment = servers()
        .flows([flow(0, 2, 9000)])
        .set("nic.slow_receivers", "[{ hosts = [3], rate = '50Gbps' }]")
        .experiment();
    let (fabric, end) = (&experiment.fabric, Time::ZERO + LATENCY);
    for id in [1, 3, 4].map(NodeId) {
        let [(lazy_bytes, of_lazy), (bytes, of_built)] = [Node::lazy, Node::new].map(|make| {
            let (mut node, mut out) = (make(fabric, id, Workload::default()), Outbox::default());
            node.advance(fabric, std::iter::empty(), end, &mut out);
            let bytes = postcard::to_stdvec(&node).unwrap().len();
            node.finish(fabric, end, &mut out);
            (bytes, out.records)
        });
        assert_eq!(of_lazy, of_built);
        assert!(lazy_bytes * 10 < bytes, "{lazy_bytes} of {bytes}");
    }
}
