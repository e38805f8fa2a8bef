//! What one message met on its way.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use fabric_measure::delivered_ns;
use fabric_records::{Error, MessageRow, NodeName, Records, Tier};
use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::keys::{EgressQueue, PortKey, Span};
use super::pause_trees::{PauseRoot, PauseTree};
use super::qps::{QpTraffic, span_of};
use super::reordering::{Reordering, find_reordering};
use super::row_source::IndexedRows;
use super::run_index::Port;
use super::shortest_paths::ports_between;
use super::{Analysis, LossCount};

/// A message that changed its path a few times has all its ports listed, up to this many.
const MAX_HOPS_LISTED: usize = 16;

/// What one message met between its start and its acknowledgement, or the end of the run.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct MessageTrace {
    /// The message.
    pub message: MessageRow,
    /// The name of its source.
    pub src_name: NodeName,
    /// The name of its destination.
    pub dst_name: NodeName,
    /// The ports that it left by. Empty if it never started. If it took many paths, only the most
    /// congested port between each two tiers is given.
    pub hops: Vec<Hop>,
    /// Whether those are all of them. It is false if the message took many paths.
    pub is_path_whole: bool,
    /// Whether the ports were recorded, or no fault or drop can have moved it to another path.
    pub is_path_certain: bool,
    /// How long after its start the message before it on its QP was still undelivered.
    pub behind_earlier_ns: u64,
    /// When its QP backed off meanwhile: once at most for each message on it.
    pub backoffs_ns: Vec<u64>,
    /// Packets between its two hosts that were dropped meanwhile, either way.
    pub drops: LossCount,
    /// Packets from its source to its destination that were trimmed meanwhile, give or take 50 µs.
    pub trimmed_packets: LossCount,
    /// What its QP sent again because its flowlets overtook each other, if anything.
    pub reordering: Option<Reordering>,
    /// The way back of its last ACK, if that took longer than a whole round trip should.
    pub late_ack: Option<LateAck>,
    /// If its scheme depends on prompt ACKs, the most congested port that ACKs could take
    /// before it was delivered.
    pub worst_ack_hop: Option<Hop>,
}

/// The time from a message's delivery until its sender learnt of it.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct LateAck {
    /// How long that was.
    pub time_ns: u64,
    /// The paths of ACKs are not recorded, so this is the most congested port that it could have
    /// taken. Its competing QPs are not counted.
    pub worst_hop: Option<Hop>,
}

/// One port on a message's path, while the message was under way.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Hop {
    /// The port.
    pub port: Port,
    /// Its deepest queue. Zero if it was too shallow to be sampled.
    pub peak_queue_bytes: u64,
    /// For how long it was paused.
    pub paused_ns: u64,
    /// The port at which most of that began.
    pub paused_from: Option<Port>,
    /// Whether it began as a deadlock.
    pub is_deadlocked: bool,
    /// How many other QPs used it.
    pub other_connections: u64,
    /// Roughly what share of its capacity their payload took.
    pub others_share: f64,
    /// Whether those two figures cover all its traffic. If each packet takes its own path, they
    /// cover only the packets that met congestion inside the fabric.
    pub are_others_complete: bool,
    /// A lower bound on the share of the time for which it was sending, from its counters.
    pub min_busy_share: f64,
}

impl MessageTrace {
    pub(crate) fn of(message: &MessageRow, analysis: &Analysis) -> Result<Self, Error> {
        let span = span_of(message, analysis.run_index.summary).unwrap_or(Span::at(0));
        analysis.row_source.during(span, |indexed| Self::within(message, analysis, indexed))?
    }

    fn within(
        message: &MessageRow,
        analysis: &Analysis,
        indexed: &IndexedRows,
    ) -> Result<Self, Error> {
        let (run_index, qps) = (analysis.run_index, &indexed.qps);
        let mut message_trace = Self {
            message: message.clone(),
            src_name: run_index.names.of(message.src),
            dst_name: run_index.names.of(message.dst),
            hops: Vec::new(),
            is_path_whole: qps.are_whole(),
            is_path_certain: false,
            behind_earlier_ns: 0,
            backoffs_ns: Vec::new(),
            drops: LossCount::default(),
            trimmed_packets: LossCount::default(),
            reordering: None,
            late_ack: None,
            worst_ack_hop: None,
        };
        let qp = message.connection.and_then(|number| qps.numbered(number));
        let position = qp.and_then(|it| it.messages.iter().position(|it| it.row.id == message.id));
        let (Some(qp), Some(position)) = (qp, position) else { return Ok(message_trace) };
        let until_acked = qp.messages[position].span;
        // What happens on the path of the data after its delivery cannot have held it up.
        let until_ns = delivered_ns(message).unwrap_or(u64::MAX).min(until_acked.until_ns);
        let span = Span { until_ns, ..until_acked };
        let is_within = |at_ns| until_acked.touches(Span::at(at_ns));

        if let Some(earlier) = qp.messages[..position].last() {
            let end_ns = delivered_ns(earlier.row).unwrap_or(earlier.span.until_ns);
            message_trace.behind_earlier_ns = end_ns.saturating_sub(span.from_ns);
        }
        if !message.uses_network() {
            return Ok(message_trace);
        }

        let mut ports = ports_in_order(qp, span);
        if !qps.are_whole() || ports.len() > MAX_HOPS_LISTED {
            message_trace.is_path_whole = false;
            ports = most_congested(ports, (message.priority, span), analysis, indexed);
        }
        let egress_queues = || ports.iter().map(|&port_key| (port_key, message.priority));
        let is_competing = |it: &&QpTraffic| {
            it.number != qp.number && egress_queues().any(|egress| it.takes(egress, span))
        };
        let competing: Vec<_> = qps.during(span).filter(is_competing).collect();
        let hop = |egress| Hop::of(egress, &competing, span, analysis, indexed);
        message_trace.hops = egress_queues().filter_map(hop).collect();
        message_trace.is_path_certain = qps.are_certain_at(span.until_ns);
        run_index.records.backoffs.for_each(|backoff| {
            if backoff.connection == qp.number && is_within(backoff.at_ns) {
                message_trace.backoffs_ns.push(backoff.at_ns);
            }
        })?;
        message_trace.backoffs_ns.sort_unstable();
        message_trace.backoffs_ns.dedup();
        message_trace.count_losses(run_index.records, span, until_acked)?;
        let since_cleared = until_acked.hull(Span::at(message.cleared_ns.unwrap_or(span.from_ns)));
        message_trace.reordering = find_reordering(run_index, &[(message, since_cleared)])?[0];
        message_trace.late_ack = LateAck::of(message, analysis, indexed);
        if run_index.fabric.is_some_and(|fabric| fabric.needs.depends_on_prompt_acks()) {
            message_trace.worst_ack_hop = worst_ack_hop(message, span, analysis, indexed);
        }
        Ok(message_trace)
    }

    fn count_losses(
        &mut self,
        records: &Records,
        until_delivered: Span,
        until_acked: Span,
    ) -> Result<(), Error> {
        let MessageRow { src, dst, .. } = self.message;
        let coverage = records.for_each_drop(|drops, _| {
            if [(src, dst), (dst, src)].contains(&(drops.src, drops.dst)) {
                self.drops.add(drops, until_acked);
            }
        })?;
        self.drops.finish(coverage, until_acked);
        let coverage = records.for_each_trim(|trims| {
            if (trims.src, trims.dst) == (src, dst) {
                self.trimmed_packets.add(trims, until_delivered);
            }
        })?;
        self.trimmed_packets.finish(coverage, until_delivered);
        Ok(())
    }
}

impl LateAck {
    fn of(message: &MessageRow, analysis: &Analysis, indexed: &IndexedRows) -> Option<Self> {
        let run_index = analysis.run_index;
        let span = Span { from_ns: delivered_ns(message)?, until_ns: message.acked_ns? };
        let base_rtt_ns = run_index.fabric.map_or(u64::MAX, |it| it.base_rtt.as_nanos());
        if span.length_ns() <= base_rtt_ns.min(message.ideal_ns) {
            return None;
        }
        let worst_hop = worst_ack_hop(message, span, analysis, indexed);
        Some(Self { time_ns: span.length_ns(), worst_hop })
    }
}

/// Of the ports that the message's ACKs can take, the one that was paused for longest during `span`,
/// or else had the deepest queue.
fn worst_ack_hop(
    message: &MessageRow,
    span: Span,
    analysis: &Analysis,
    indexed: &IndexedRows,
) -> Option<Hop> {
    let run_index = analysis.run_index;
    let ack_priority = run_index.fabric.and_then(|it| it.settings.nic.ack_priority);
    let priority = ack_priority.map_or(message.priority, u8::from);
    let ports = ports_between(run_index, message.dst, message.src).into_iter();
    let hops = ports.filter_map(|it| Hop::of((it, priority), &[], span, analysis, indexed));
    let congestion = |hop: &Hop| (hop.paused_ns, hop.peak_queue_bytes);
    hops.filter(|hop| congestion(hop) > (0, 0)).max_by_key(congestion)
}

/// The ports that the QP's data left by during `span`, from its sender's to its receiver's.
fn ports_in_order(qp: &QpTraffic, span: Span) -> Vec<PortKey> {
    let (first, rest): (Vec<_>, Vec<_>) = qp.path.iter().partition(|&&(node, _)| node == qp.src);
    let between = qp.recorded.ports_during(span).map(|(port_key, _)| port_key);
    let between = Vec::from_iter(between.filter(|it| !qp.path.contains(it)).unique());
    [first, between, rest].concat()
}

/// Keeps one of the `ports` for each step from one tier to another: the one that was paused for
/// longest, or else the one with the deepest queue.
fn most_congested(
    ports: Vec<PortKey>,
    (priority, span): (u8, Span),
    Analysis { run_index, .. }: &Analysis,
    IndexedRows { depths, .. }: &IndexedRows,
) -> Vec<PortKey> {
    // Paths climb the tiers and then descend them, so this sorts the steps as packets take them.
    let step = |&port_key: &PortKey| {
        let Port { tier, peer_tier, .. } = run_index.link(port_key)?.port;
        let is_down = peer_tier < tier;
        Some((is_down, is_down.then_some(Reverse(tier)), tier, Reverse(peer_tier)))
    };
    let congestion = |&port_key: &PortKey| {
        let pauses = run_index.pauses.during((port_key, priority), span);
        let paused_ns: u64 = pauses.map(|(_, it)| it.overlap_ns(span)).sum();
        (paused_ns, depths.depth((port_key, priority), span))
    };
    let by_step = ports.into_iter().sorted_by_key(step).chunk_by(step);
    by_step.into_iter().filter_map(|(_, alike)| alike.max_by_key(congestion)).collect()
}

impl Hop {
    /// `competing` has the other QPs that share any of the path during `span`.
    fn of(
        egress: EgressQueue,
        competing: &[&QpTraffic],
        span: Span,
        Analysis { run_index, pause_trees, .. }: &Analysis,
        IndexedRows { depths, qps }: &IndexedRows,
    ) -> Option<Self> {
        let link = run_index.link(egress.0)?;
        let (mut paused_ns, mut by_origin) = (0, FxHashMap::<_, u64>::default());
        for (position, paused) in run_index.pauses.during(egress, span) {
            let overlap_ns = paused.overlap_ns(span);
            paused_ns += overlap_ns;
            if let Some(&PauseTree { origin, root, .. }) = pause_trees.tree_of(position) {
                *by_origin.entry((origin.0, root == PauseRoot::Cycle)).or_default() += overlap_ns;
            }
        }
        let origin = by_origin.into_iter().max_by_key(|&(origin, paused_ns)| (paused_ns, origin));
        let others: Vec<_> = competing.iter().filter(|it| it.takes(egress, span)).collect();
        let bytes_of = |qp: &QpTraffic| match qp.path.contains(&egress.0) {
            true => qp.bytes_during(span),
            false => {
                let mut ports = qp.recorded.bytes_by_port(span).into_iter();
                ports.find(|&(port_key, _)| port_key == egress.0).map_or(0.0, |(_, bytes)| bytes)
            }
        };
        let others_ns = link.time_for(others.iter().map(|qp| bytes_of(qp)).sum::<f64>() as u64);
        let is_host_link = [link.port.tier, link.port.peer_tier].contains(&Tier::Host);
        let other_times_ns = run_index.summary.simulated_time_ns.saturating_sub(span.length_ns());
        let min_busy_ns = link.time_for(link.row.sent_bytes).saturating_sub(other_times_ns);
        Some(Self {
            port: link.port,
            peak_queue_bytes: depths.depth(egress, span),
            paused_ns,
            paused_from: origin.and_then(|((port_key, _), _)| Some(run_index.link(port_key)?.port)),
            is_deadlocked: origin.is_some_and(|((_, is_cycle), _)| is_cycle),
            other_connections: others.len() as u64,
            others_share: (others_ns as f64 / span.length_ns().max(1) as f64).min(1.0),
            are_others_complete: qps.are_whole()
                || (is_host_link && others.iter().all(|qp| qp.path.contains(&egress.0))),
            min_busy_share: (min_busy_ns as f64 / span.length_ns().max(1) as f64).min(1.0),
        })
    }
}
