//! Workloads that are driven through the model's public interface by a network without NICs or packets.

use std::collections::{BTreeMap, BTreeSet};

use fabric_model::ids::NodeId;
use fabric_model::record::{Ending, Event, Record};
use fabric_model::units::{Duration, Rate, Time};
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
}

impl Network {
    fn of(setup: &Setup) -> Self {
        let experiment = setup.experiment();
        let (fabric, builder) = (experiment.fabric.clone(), experiment.workload_builder());
        let runner = |host| WorkloadRunner::new(&fabric, host, builder.workload(host));
        let runners = Vec::from_iter(fabric.topology.hosts().map(runner));
        let link_free_at = vec![Time::ZERO; runners.len()];
        let (outcomes, out) = (BTreeMap::new(), Outbox::default());
        Self { fabric, runners, link_free_at, outcomes, added: 0, now: Time::ZERO, out }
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

        let Self { fabric, runners, mut out, .. } = self;
        let idle = |id| Node::new(&fabric, id, Workload::default());
        let mut nodes = Vec::from_iter(fabric.topology.nodes().map(idle));
        for ((node, runner), messages) in nodes.iter_mut().zip(runners).zip(under_way) {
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
