//! Estimates how far a job has come at some time, without simulating it.
//!
//! Some ranks stand for all: one for each program, and those that they send to or receive from. Their operations
//! are scheduled as if each had the links to itself, and as if no collective waited for a late rank.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::graph::Series;
use super::{Job, OpKind, Slot};
use crate::topology::Topology;
use crate::units::{Bytes, Duration, Rate, Time};
use crate::workload::Load;

const MAX_RANKS: usize = 64;

/// An operation of a rank, by its index.
type Place = (u32, u32);

/// Operations that run one after another, even if they do not depend on each other.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Stream(u8),
    Communicator(Slot),
}

/// An operation of the first iteration. Its times count from the start of that, and their sums saturate.
struct Span {
    traffic: u32,
    bytes: Bytes,
    begins: Time,
    lasts: Duration,
}

impl Job {
    /// Returns about which share of each kind of traffic is sent before `stop`.
    pub(crate) fn shares_sent_by(&self, stop: Time, load: &Load, topology: &Topology) -> Vec<f64> {
        let spans = self.schedule(load, topology);
        let period =
            spans.iter().map(|it| it.begins + it.lasts).fold(Time::ZERO, Time::max) - Time::ZERO;
        let iterations =
            (stop.max(self.start) - self.start).ratio(period.max(Duration::from_picos(1)));
        let rest = Time::ZERO + period.scaled(iterations.fract());
        let mut totals = vec![(0.0, 0.0); self.programs.traffic.len()];
        for Span { traffic, bytes, begins, lasts } in spans {
            if let Some((sent, all)) = totals.get_mut(traffic as usize) {
                let done = (rest - begins).ratio(lasts.max(Duration::from_picos(1)));
                *sent += bytes.as_f64() * done.min(1.0);
                *all += bytes.as_f64();
            }
        }
        let share = |(sent, all): (f64, f64)| {
            let of_last = if all > 0.0 { sent / all } else { iterations.fract() };
            ((iterations.floor() + of_last) / f64::from(self.iterations)).min(1.0)
        };
        totals.into_iter().map(share).collect()
    }

    fn schedule(&self, load: &Load, topology: &Topology) -> Vec<Span> {
        let (ranks, mut spans) = (self.representatives(), Vec::new());
        let roots =
            ranks.iter().flat_map(|&rank| self.roots(rank).iter().map(move |&it| (rank, it)));
        let mut ready = BinaryHeap::from_iter(roots.map(|place| Reverse((Time::ZERO, place))));
        let (mut free_at, mut unmatched) = (BTreeMap::new(), BTreeMap::new());
        let mut waiting = BTreeMap::<Place, (usize, Time)>::new();
        // A GPU that has no NIC sends through that of another.
        let fastest = topology
            .hosts()
            .map(|it| topology.nic_rate(it))
            .fold(Rate::default(), |a, b| if b > a { b } else { a });
        while let Some(Reverse((mut begins, place @ (rank, index)))) = ready.pop() {
            let own = topology.nic_rate(load.hosts[rank as usize]);
            let rate = if own > Rate::default() { own } else { fastest };
            let (op, lasts) =
                (self.programs.op(rank, index), self.time_alone(place, rate, load, topology));
            let (mut queue, mut other_end) = (None, None);
            match op.kind {
                OpKind::Compute { duration: Duration::ZERO, .. } | OpKind::Write { .. } => {}
                OpKind::Compute { stream, .. } => queue = Some(Queue::Stream(stream)),
                OpKind::Collective { communicator, .. } => {
                    queue = Some(Queue::Communicator(communicator))
                }
                OpKind::Send(it) | OpKind::Receive(it) => {
                    if ranks.contains(&self.peer(rank, it.communicator, it.peer)) {
                        let ids = self.ids_of(load, 0, rank, index).unwrap_or_default();
                        other_end = unmatched.remove(&ids.start);
                        if other_end.is_none() {
                            unmatched.insert(ids.start, place);
                            continue;
                        }
                    }
                }
            }
            if let Some(queue) = queue {
                let free_at = free_at.entry((rank, queue)).or_insert(Time::ZERO);
                begins = begins.max(*free_at);
                *free_at = begins + lasts;
            }
            spans.push(Span { traffic: op.traffic, bytes: op.kind.bytes(), begins, lasts });
            let ends = if op.kind.is_awaited_in(0) { begins + lasts } else { begins };
            for (rank, index) in other_end.into_iter().chain([place]) {
                for &next in self.dependents(rank, index) {
                    let all = (self.programs.op(rank, next).after.len(), ends);
                    match waiting.remove(&(rank, next)).unwrap_or(all) {
                        (..=1, since) => ready.push(Reverse((since.max(ends), (rank, next)))),
                        (missing, since) => {
                            _ = waiting.insert((rank, next), (missing - 1, since.max(ends)))
                        }
                    }
                }
            }
        }
        spans
    }

    fn representatives(&self) -> BTreeSet<u32> {
        let (mut ranks, mut programs) = (BTreeSet::new(), BTreeSet::new());
        for (first, it) in (0..).zip(&self.programs.ranks) {
            let mut unvisited = Vec::from_iter((!programs.contains(&it.program)).then_some(first));
            while let Some(rank) = unvisited.pop().filter(|_| ranks.len() < MAX_RANKS) {
                if ranks.insert(rank) {
                    programs.insert(self.programs.ranks[rank as usize].program);
                    unvisited.extend(self.graph(rank).series.keys().filter_map(|&it| match it {
                        Series::Sends { communicator, peer, .. }
                        | Series::Receives { communicator, peer, .. } => {
                            Some(self.peer(rank, communicator, peer))
                        }
                        _ => None,
                    }));
                }
            }
        }
        ranks
    }

    /// Returns the rank at this `position` of a communicator of `rank`.
    fn peer(&self, rank: u32, communicator: Slot, position: u32) -> u32 {
        self.programs.communicators[self.programs.communicator(rank, communicator) as usize]
            [position as usize]
    }

    /// Returns how long an operation takes if it has the links of its ranks to itself, and its NIC has this `rate`.
    fn time_alone(
        &self,
        (rank, index): Place,
        rate: Rate,
        load: &Load,
        topology: &Topology,
    ) -> Duration {
        let on_network = |bytes| rate.byte_time().times(bytes);
        let kind = self.programs.op(rank, index).kind;
        let plan = self.exchange_of(load, 0, rank, index).and_then(|it| it.plan);
        match (kind, plan.map(|it| &self.exchanges.plans[it as usize])) {
            (OpKind::Compute { duration, .. }, _) => duration,
            (OpKind::Write { bytes, .. }, _) if kind.is_awaited_in(0) => on_network(bytes),
            (_, None) => Duration::ZERO,
            (_, Some((communicator, plan))) => {
                let senders = match kind {
                    OpKind::Collective { .. } => {
                        self.exchanges.communicators[*communicator as usize].ranks()
                    }
                    _ => 1,
                };
                let (volume, each) =
                    (plan.volume(), |bytes: f64| Bytes((bytes / senders as f64) as u64));
                let in_domain =
                    topology.scale_up().map(|it| it.time_to_send(each(volume.scale_up_bytes)));
                on_network(each(volume.network_bytes)).max(in_domain.unwrap_or_default())
            }
        }
    }
}
