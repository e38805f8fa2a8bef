//! What the recorded faults had disabled, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use fabric_records::{Error, FaultKind, FaultRow, Run, Table};

use crate::wiring::{End, Wiring};

/// A time for which a fault disabled one end of a link.
struct Outage {
    /// It runs on until the last packet that was sent during the fault has arrived at that end.
    during_ns: RangeInclusive<u64>,
    /// The node that was struck, unless it was the link itself.
    node: Option<u32>,
}

/// Which way packets cross a link, as one node sees it.
#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Outbound,
    Inbound,
}

/// The links that faults disabled. A fault of a node, of any kind, disables all of its links.
pub struct Outages<'a> {
    wiring: &'a Wiring,
    by_end: BTreeMap<End, Vec<Outage>>,
    /// The times at which faults made each end's link corrupt bits.
    bit_errors: BTreeMap<End, Vec<RangeInclusive<u64>>>,
    /// The times at which any link comes or goes, in order.
    changes_ns: Vec<u64>,
    /// How many of those had passed when `islands` was begun.
    epoch: usize,
    /// For each switch asked about, the first such switch that it is joined to.
    islands: BTreeMap<u32, u32>,
}

impl<'a> Outages<'a> {
    /// Reads the `faults` table.
    pub fn read(run: &Run, wiring: &'a Wiring) -> Result<Self, Error> {
        Ok(Self::from_rows(&run.table()?, wiring))
    }

    pub(crate) fn from_rows(faults: &Table<FaultRow>, wiring: &'a Wiring) -> Self {
        let (mut by_end, mut changes) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let mut bit_errors = BTreeMap::<_, Vec<_>>::new();
        for fault in faults.into_iter().filter(|it| !it.kind.only_slows()) {
            let is_of_links = matches!(fault.kind, FaultKind::LinkDown | FaultKind::BitErrors);
            let node = (!is_of_links).then_some(fault.a);
            for (end, link) in wiring.links_of(fault.a) {
                let is_named =
                    fault.b == Some(link.far_end.0) && fault.port.is_none_or(|port| port == end.1);
                if node.is_none() && !is_named {
                    continue;
                }
                let is_hang = matches!(fault.kind, FaultKind::PauseStorm | FaultKind::Freeze);
                for end in [end, link.far_end] {
                    if fault.kind == FaultKind::BitErrors {
                        let during_ns = fault.from_ns..=fault.until_ns.unwrap_or(u64::MAX);
                        bit_errors.entry(end).or_default().push(during_ns);
                        continue;
                    }
                    let link = wiring.link(end).unwrap_or(link);
                    let after_ns = if is_hang { link.news_ns } else { link.inbound_ns };
                    let last_ns = fault.until_ns.unwrap_or(u64::MAX).saturating_add(after_ns);
                    changes.extend([fault.from_ns, last_ns.saturating_add(1)]);
                    let outage = Outage { during_ns: fault.from_ns..=last_ns, node };
                    by_end.entry(end).or_default().push(outage);
                }
            }
        }
        let changes_ns = changes.into_iter().collect();
        Self { wiring, by_end, bit_errors, changes_ns, epoch: 0, islands: BTreeMap::new() }
    }

    fn of(&self, end: End) -> impl Iterator<Item = &Outage> {
        self.by_end.get(&end).into_iter().flatten()
    }

    pub(crate) fn is_down(&self, end: End, at_ns: u64) -> bool {
        self.of(end).any(|outage| outage.during_ns.contains(&at_ns))
    }

    pub(crate) fn has_bit_errors(&self, end: End, at_ns: u64) -> bool {
        self.bit_errors.get(&end).into_iter().flatten().any(|during_ns| during_ns.contains(&at_ns))
    }

    /// Whether a port had cause to give up on its peer: the peer or the link was at fault, or had
    /// recovered too lately for a question to be asked and answered.
    pub(crate) fn is_peer_at_fault(&self, end: End, at_ns: u64) -> bool {
        let Some(link) = self.wiring.link(end) else { return false };
        let asked_ns = at_ns.saturating_sub(link.outbound_ns);
        let mut outages = self.of(end).filter(|outage| outage.node != Some(end.0));
        outages.any(|Outage { during_ns, .. }| {
            *during_ns.start() <= at_ns && asked_ns <= *during_ns.end()
        })
    }

    /// Whether faults have left no path between two nodes. Only switches forward.
    pub fn are_partitioned(&mut self, from: u32, to: u32, at_ns: u64) -> bool {
        let epoch = self.changes_ns.partition_point(|&change_ns| change_ns <= at_ns);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.islands.clear();
        }
        let is_any_link_down = || self.by_end.keys().any(|&end| self.is_down(end, at_ns));
        if from == to
            || !is_any_link_down()
            || self.neighbours(from, Direction::Outbound, at_ns).any(|peer| peer == to)
        {
            return false;
        }
        let entered = self.components_of(from, Direction::Outbound, at_ns);
        entered.is_disjoint(&self.components_of(to, Direction::Inbound, at_ns))
    }

    /// The nodes that `node` can send to, or that can send to it. That depends on the sending end.
    fn neighbours(&self, node: u32, direction: Direction, at_ns: u64) -> impl Iterator<Item = u32> {
        let links = self.wiring.links_of(node).filter(move |&(end, link)| {
            let sending_end = if direction == Direction::Outbound { end } else { link.far_end };
            !self.is_down(sending_end, at_ns)
        });
        links.map(|(_, link)| link.far_end.0)
    }

    fn switches_beside(&self, node: u32, direction: Direction, at_ns: u64) -> Vec<u32> {
        self.neighbours(node, direction, at_ns).filter(|&peer| !self.wiring.is_host(peer)).collect()
    }

    /// The islands of switches that a node is on or is attached to. Both ends of a link between
    /// switches come and go together, so the `direction` matters only at a host.
    fn components_of(&mut self, node: u32, direction: Direction, at_ns: u64) -> BTreeSet<u32> {
        let switches = if self.wiring.is_host(node) {
            self.switches_beside(node, direction, at_ns)
        } else {
            vec![node]
        };
        for &first in &switches {
            let mut unvisited = vec![first];
            while let Some(switch) = unvisited.pop() {
                if !self.islands.contains_key(&switch) {
                    unvisited.extend(self.switches_beside(switch, direction, at_ns));
                    self.islands.insert(switch, first);
                }
            }
        }
        switches.iter().map(|switch| self.islands[switch]).collect()
    }
}
