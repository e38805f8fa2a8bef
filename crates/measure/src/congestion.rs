//! What the load did to the fabric: pauses, back-offs, queues and buffers.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_records::{Error, NodeRow, PortRow, Records, Summary, Tier};
use rustc_hash::FxHashMap;

use crate::units::{Bytes, Nanos};

/// Pauses, back-offs, queues and buffers, in one run or pooled over several.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Congestion {
    /// Time paused, summed over the ports of each tier that the fabric has.
    pub paused_by_tier: BTreeMap<Tier, Nanos>,
    /// How many ports of each of those tiers were ever paused. Each run's ports count separately.
    pub paused_ports: BTreeMap<Tier, u64>,
    /// Time spent sending, summed over all ports.
    pub sending: Nanos,
    /// The longest single pause.
    pub longest_pause: Nanos,
    /// When a port was first paused.
    pub first_pause: Option<Nanos>,
    /// When any sender first backed off. It may belong to other traffic than the first pause, so the
    /// two must not be compared; `fabric_explain::Incast` has times that can be.
    pub first_backoff: Option<Nanos>,
    /// The deepest queue of any switch.
    pub peak_queue: Bytes,
    /// The switch that held the most at once.
    pub peak_buffer: Option<PeakBuffer>,
    /// How many ports had a queue reach the per-port limit.
    pub ports_at_limit: u64,
    /// See [`lossless_queues_at_limit`].
    pub lossless_queues_at_limit: u64,
    /// The first port to reach the limit.
    pub first_at_limit: Option<LimitReached>,
    /// The shortest fill time of any of them.
    pub fastest_fill: Option<Nanos>,
    /// Packets that were sent again.
    pub resent_packets: u64,
}

/// The most that a switch's buffer held. Ordered by that amount.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, BorshSerialize, BorshDeserialize)]
pub struct PeakBuffer {
    /// How much was in use.
    pub used: Bytes,
    /// The size of that buffer.
    pub size: Bytes,
}

/// A queue reached its limit. Ordered by when.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, BorshSerialize, BorshDeserialize)]
pub struct LimitReached {
    /// When.
    pub at: Nanos,
    /// How long it took, from the first bit of the burst arriving at the switch.
    pub fill: Option<Nanos>,
}

impl Congestion {
    /// Measures one run.
    pub fn of(summary: &Summary, records: &Records) -> Result<Self, Error> {
        let mut congestion = Self {
            longest_pause: summary.pause.longest_ns.into(),
            lossless_queues_at_limit: lossless_queues_at_limit(summary, records)?,
            ..Self::default()
        };
        let Self { first_pause, first_backoff, .. } = &mut congestion;
        records.pauses.for_each(|it| keep_least(first_pause, Some(it.from_ns.into())))?;
        records.backoffs.for_each(|it| keep_least(first_backoff, Some(it.at_ns.into())))?;
        let mut tiers = FxHashMap::default();
        for node in &records.nodes {
            tiers.insert(node.node, node.tier);
            congestion.pool(&Self::of_node(node));
        }
        for port in &records.ports {
            congestion.add_port(port, tiers.get(&port.node).copied());
        }
        Ok(congestion)
    }

    fn of_node(node: &NodeRow) -> Self {
        let buffer =
            PeakBuffer { used: node.peak_buffer_bytes.into(), size: node.buffer_bytes.into() };
        Self {
            peak_buffer: (node.tier != Tier::Host).then_some(buffer),
            resent_packets: node.resent_packets,
            ..Self::default()
        }
    }

    fn add_port(&mut self, port: &PortRow, tier: Option<Tier>) {
        if let Some(tier) = tier {
            self.paused_by_tier.entry(tier).or_default().0 += Nanos::from(port.paused_ns).0;
            *self.paused_ports.entry(tier).or_default() += u64::from(port.paused_ns > 0);
        }
        let fill = port.fill_ns.map(Nanos::from);
        self.pool(&Self {
            sending: Nanos(8e9 * port.sent_bytes as f64 / port.rate_bps.max(1) as f64),
            peak_queue: if tier == Some(Tier::Host) { 0 } else { port.peak_queue_bytes }.into(),
            ports_at_limit: port.limit_reached_ns.is_some().into(),
            first_at_limit: port.limit_reached_ns.map(|at| LimitReached { at: at.into(), fill }),
            fastest_fill: fill,
            ..Self::default()
        });
    }

    /// The time paused, as a share of the time for which ports were sending or paused. Idle ports and idle time do
    /// not dilute it, so it says how much of the traffic as a whole pauses held up.
    pub fn paused_share_of_busy_time(&self) -> Option<f64> {
        let paused_ns = self.paused_by_tier.values().fold(0.0, |sum, it| sum + it.0);
        (self.sending.0 > 0.0).then(|| paused_ns / (paused_ns + self.sending.0))
    }

    /// Takes in another's figures: totals are summed, and of extremes the more extreme is kept.
    pub fn pool(&mut self, other: &Self) {
        for (&tier, paused) in &other.paused_by_tier {
            self.paused_by_tier.entry(tier).or_default().0 += paused.0;
        }
        for (&tier, count) in &other.paused_ports {
            *self.paused_ports.entry(tier).or_default() += count;
        }
        self.sending.0 += other.sending.0;
        keep_most(&mut self.longest_pause, other.longest_pause);
        keep_least(&mut self.first_pause, other.first_pause);
        keep_least(&mut self.first_backoff, other.first_backoff);
        keep_most(&mut self.peak_queue, other.peak_queue);
        keep_most(&mut self.peak_buffer, other.peak_buffer);
        self.ports_at_limit += other.ports_at_limit;
        self.lossless_queues_at_limit += other.lossless_queues_at_limit;
        keep_least(&mut self.first_at_limit, other.first_at_limit);
        keep_least(&mut self.fastest_fill, other.fastest_fill);
        self.resent_packets += other.resent_packets;
    }
}

/// How many lossless queues took in a packet beyond `switch.queue_limit`, which a real switch would
/// have dropped.
pub fn lossless_queues_at_limit(summary: &Summary, records: &Records) -> Result<u64, Error> {
    if let Some(sampling) = summary.sampling.as_ref().filter(|it| it.seams.is_empty()) {
        return Ok(sampling.lossless_queues_at_limit);
    }
    let lossless = &summary.lossless_priorities;
    let Some(limit) = summary.queue_limit_bytes.filter(|_| !lossless.is_empty()) else {
        return Ok(0);
    };
    // The run folders of earlier versions have only each port's deepest queue.
    if records.port_priorities.is_empty() {
        let is_beyond =
            |it: &&PortRow| it.limit_reached_ns.is_some() && it.peak_queue_bytes > limit;
        return Ok(records.ports.iter().filter(is_beyond).count() as u64);
    }
    let mut count = 0;
    records.port_priorities.for_each(|queue| {
        count += u64::from(lossless.contains(&queue.priority) && queue.peak_queue_bytes > limit);
    })?;
    Ok(count)
}

fn keep_most<T: PartialOrd>(kept: &mut T, other: T) {
    if other > *kept {
        *kept = other;
    }
}

fn keep_least<T: PartialOrd>(kept: &mut Option<T>, other: Option<T>) {
    if kept.is_none() || (other.is_some() && other < *kept) {
        *kept = other;
    }
}
