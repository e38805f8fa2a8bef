//! Runs the workloads of a scenario on a trivial network, so that their own cost can be counted.
//!
//! `workload_cost SCENARIO.toml [coarse]` prints how many messages there were, and a hash of all
//! records. A change that is only for speed must keep that hash.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::BuildHasher;

use fabric_model::record::Event;
use fabric_model::units::{ByteTime, Duration, Time};
use fabric_model::workload::ReadyMessage;
use fabric_model::{Fabric, Outbox, WorkloadRunner};
use fabric_scenario::{Request, Scenario};
use rustc_hash::FxBuildHasher;

/// The one-way delay of the network. For this long, a scale-up domain can run without the others.
const LATENCY: Duration = Duration::from_micros(4);

/// A host whose NIC sends one message at a time. Nothing else in the network is shared.
struct Host {
    runner: WorkloadRunner,
    byte_time: ByteTime,
    link_free_at: Time,
    /// When each message to this host arrives, and its index in [`Network::messages`].
    deliveries: BinaryHeap<Reverse<(Time, usize)>>,
    acks: VecDeque<(Time, usize)>,
}

impl Host {
    fn next_delivery(&self) -> Time {
        self.deliveries.peek().map_or(Time::NEVER, |it| it.0.0)
    }

    fn next_event(&self) -> Time {
        let ack = self.acks.front().map_or(Time::NEVER, |it| it.0);
        self.runner.next_timer().min(self.next_delivery()).min(ack)
    }
}

#[derive(Default)]
struct Network {
    hosts: Vec<Host>,
    next_events: Vec<Time>,
    messages: Vec<ReadyMessage>,
    free_indexes: Vec<usize>,
    out: Outbox,
    totals: Totals,
}

#[derive(Debug, Default)]
struct Totals {
    calls: u64,
    network_messages: u64,
    network_clear_to_sends: u64,
    scale_up_messages: u64,
    end_ns: u64,
    hash: u64,
}

impl Network {
    /// Handles the next event of one host.
    fn step(&mut self, fabric: &Fabric, index: usize) {
        let (host, now, out) = (&mut self.hosts[index], self.next_events[index], &mut self.out);
        if host.next_delivery() == now {
            let Reverse((_, message)) = host.deliveries.pop().unwrap();
            host.runner.on_delivered(fabric, now, &self.messages[message], out);
        } else if let Some((_, message)) = host.acks.pop_front_if(|it| it.0 == now) {
            host.runner.on_acked(fabric, now, &self.messages[message], out);
            self.free_indexes.push(message);
        } else {
            host.runner.on_timer(fabric, now, out);
        }
        self.totals.calls += 1;
        self.send_what_is_due(index, now);
        self.next_events[index] = self.hosts[index].next_event();
        for arrival in self.out.arrivals.drain(..) {
            let to = arrival.node.index();
            self.next_events[to] = self.next_events[to].min(arrival.at);
            self.hosts[to].runner.receive(arrival);
        }
    }

    fn send_what_is_due(&mut self, index: usize, now: Time) {
        let host = &mut self.hosts[index];
        let earlier = host.acks.len();
        for ready in host.runner.take_due() {
            let (id, bytes) = (ready.message.id, ready.message.bytes);
            host.link_free_at = host.link_free_at.max(now) + host.byte_time.times(bytes);
            self.totals.network_clear_to_sends += u64::from(id.is_clear_to_send());
            self.totals.network_messages += u64::from(!id.is_clear_to_send());
            self.totals.hash = FxBuildHasher.hash_one((self.totals.hash, id, bytes.0));
            let free = self.free_indexes.pop().unwrap_or(self.messages.len());
            match self.messages.get_mut(free) {
                Some(place) => *place = ready,
                None => self.messages.push(ready),
            }
            host.acks.push_back((host.link_free_at, free));
        }
        for position in earlier..host.acks.len() {
            let (at, message) = &mut self.hosts[index].acks[position];
            let (arrival, message) = (*at + LATENCY, *message);
            *at = arrival + LATENCY;
            let to = self.messages[message].message.dst.index();
            self.hosts[to].deliveries.push(Reverse((arrival, message)));
            self.next_events[to] = self.next_events[to].min(arrival);
        }
    }

    fn count_records(&mut self) {
        for record in self.out.records.drain(..) {
            let detail = match record.event {
                Event::Ended { message, .. } => {
                    self.totals.scale_up_messages += 1;
                    message.id.0 ^ message.bytes.0
                }
                Event::Delivered { id, qp, sequence, .. } => id.0 ^ u64::from(qp.0) ^ sequence,
                Event::Held { id, since } => id.0 ^ since.elapsed().as_picos(),
                Event::Cleared { first, .. } => first.0,
                _ => 0,
            };
            let at = record.at.elapsed().as_picos();
            self.totals.hash = FxBuildHasher.hash_one((self.totals.hash, at, detail));
            self.totals.end_ns = self.totals.end_ns.max(record.at.as_nanos());
        }
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let scenario = arguments.next().map(Into::into);
    let request = Request { scenario, ..Request::default() };
    let scenario = Scenario::load(&request).unwrap_or_else(|error| panic!("{error}"));
    let experiment = scenario.build(&scenario.labels()[0], scenario.seed()).unwrap();
    let (fabric, builder) = (&experiment.fabric, experiment.workload_builder());
    let mut hosts = Vec::from_iter(fabric.topology.hosts().map(|host| Host {
        runner: WorkloadRunner::new(fabric, host, builder.workload(host)),
        byte_time: fabric.topology.nic_rate(host).byte_time(),
        link_free_at: Time::ZERO,
        deliveries: BinaryHeap::new(),
        acks: VecDeque::new(),
    }));
    if arguments.any(|it| it == "coarse") {
        for host in &mut hosts {
            host.runner.use_coarse_units(fabric, true, true);
        }
    }
    let next_events = hosts.iter().map(Host::next_event).collect();
    let mut network = Network { hosts, next_events, ..Network::default() };
    let began = std::time::Instant::now();
    run(&mut network, fabric);
    println!("{:?} in {:.2?}", network.totals, began.elapsed());
}

/// Runs the load to its end. The hosts of each domain must have consecutive ids.
#[inline(never)]
fn run(network: &mut Network, fabric: &Fabric) {
    let (topology, hosts) = (&fabric.topology, network.hosts.len());
    let domain = topology.domains().next().map_or(1, |it| topology.hosts_of_domain(it).len());
    while let Some(&now) = network.next_events.iter().min().filter(|&&it| it != Time::NEVER) {
        for first in (0..hosts).step_by(domain) {
            let members = first..hosts.min(first + domain);
            while let Some(index) = members.clone().min_by_key(|&it| network.next_events[it])
                && network.next_events[index] < now + LATENCY
            {
                network.step(fabric, index);
            }
            network.count_records();
        }
    }
}
