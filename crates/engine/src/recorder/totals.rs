//! Handles the records that add to the totals in the summary. They update shared state, so they are
//! processed sequentially.

use std::collections::BTreeMap;

use fabric_model::Fabric;
use fabric_model::ids::{NodeId, PortId, Priority};
use fabric_model::record::{
    DropCause, Ending, Event, PausedPort, PortTotals, PriorityTotals, Record, Trims,
};
use fabric_model::topology::Tier;
use fabric_model::units::{Bytes, Time};
use fabric_model::workload::Message;
use fabric_records::{self as rows, Error, RunWriter, Summary, parallel};

use super::RECORDS_PER_TASK;
use super::diagnosis::StallDiagnosis;
use crate::deadlock::CycleFinder;

/// A watchdog's report that a peer keeps `port` paused.
pub(super) struct Storm {
    pub report: u64,
    pub at: Time,
    pub priority: Priority,
    pub port: PausedPort,
}

pub(super) struct Totals<'a> {
    pub fabric: &'a Fabric,
    /// The name of each tag.
    pub tags: &'a [String],
    pub writer: &'a RunWriter,
    pub summary: Summary,
    pub diagnosis: StallDiagnosis,
    /// The number of reports and actions in the `watchdog` table so far, which numbers the next
    /// one.
    pub watchdog_reports: u64,
    pub cycles: CycleFinder,
    /// The storms that watchdogs have reported. Their rows are written with those of the cycles.
    pub storms: Vec<Storm>,
    /// The counts of [`Event::ArrivalsDiscarded`], until the totals of their ports follow.
    pub discarded_arrivals: BTreeMap<(NodeId, PortId, Priority), u64>,
}

impl Totals<'_> {
    /// Adds `records` to the totals. Those of delivered messages are by far the most, and are counted in
    /// parallel.
    pub fn write_all(&mut self, records: &[&Record]) -> Result<(), Error> {
        let parts: Vec<_> = parallel::map(records.chunks(RECORDS_PER_TASK), count_delivered);
        for (delivered, bytes, others) in parts {
            let counts = &mut self.summary.messages;
            counts.total = counts.total.saturating_add(delivered);
            counts.delivered = counts.delivered.saturating_add(delivered);
            counts.delivered_bytes = counts.delivered_bytes.saturating_add(bytes);
            others.into_iter().try_for_each(|record| self.write(record))?;
        }
        Ok(())
    }

    /// Adds `record` to the totals and writes its row, unless its table is one that `messages` or
    /// `direct_rows` writes.
    fn write(&mut self, record: &Record) -> Result<(), Error> {
        let (at, at_ns, node) = (record.at, record.at.as_nanos(), record.node);
        self.cycles.observe(record, self.fabric);
        match record.event {
            Event::Ended { ref message, ending, .. } => {
                self.count_message(node, message, ending);
                Ok(())
            }
            Event::Unlisted { tag, messages } => {
                let Summary { messages: counts, unlisted_messages, .. } = &mut self.summary;
                let of_tag = unlisted_messages.entry(self.tags[tag.0 as usize].clone());
                for count in [&mut counts.total, of_tag.or_default()] {
                    *count = count.saturating_add(messages);
                }
                Ok(())
            }
            Event::Delivered { .. }
            | Event::OperationEnded(_)
            | Event::SlicesEnded(_)
            | Event::Tallied(_)
            | Event::TalliedEarlier { .. }
            | Event::Misdelivered { .. }
            | Event::Posted { .. }
            | Event::Held { .. }
            | Event::Cleared { .. }
            | Event::BackedOff { .. }
            | Event::QueueSampled { .. }
            | Event::PathUsed(_)
            | Event::XoffSent { .. }
            | Event::QpTraced { .. }
            | Event::Metered { .. } => Ok(()),
            Event::Dropped { port, priority, src, dst, cause } => {
                let is_lossless = self.fabric.settings.priorities.lossless.contains(priority);
                let (node, port, priority) = (node.0, port.number(), priority.into());
                let (src, dst, cause) = (src.0, dst.0, drop_cause(cause));
                self.summary.drops.add(cause, is_lossless, 1);
                self.writer.push(rows::DropRow { at_ns, node, port, priority, src, dst, cause })
            }
            Event::QpMoved { qp, port, entropy } => {
                let (host, connection) = (node.0, self.fabric.qp_number(node, qp));
                let port = port.number();
                self.writer.push(rows::MoveRow { at_ns, host, connection, port, entropy })
            }
            Event::Trimmed(ref trims) => self.write_trims(node, trims),
            Event::PauseEnded { port, priority, since } => {
                self.write_pause(node, port, priority, since, at)
            }
            Event::Watchdog { incident, priority, ref ports } => {
                self.add_incident(at, incident, priority, ports)
            }
            Event::WatchdogActed { step, port, priority, since } => {
                self.write_watchdog_step(at, step, priority, PausedPort { node, port, since })
            }
            Event::Blocked { ingress, egress, priority } => {
                self.diagnosis.waits.add(ingress, (node, egress, priority), &self.fabric.topology);
                Ok(())
            }
            Event::FrameCaptured(_) => unreachable!("only a replay has a tap"),
            Event::ArrivalsDiscarded { port, priority, packets } => {
                let count = self.discarded_arrivals.entry((node, port, priority)).or_default();
                *count = count.saturating_add(packets);
                Ok(())
            }
            Event::PortTotals { port, ref totals } => self.write_port(node, port, totals),
            Event::NodeTotals { buffer, peak_buffer, resent_packets } => {
                self.write_node(node, buffer, peak_buffer, resent_packets)
            }
        }
    }

    fn count_message(&mut self, src: NodeId, message: &Message, ending: Ending) {
        let counts = &mut self.summary.messages;
        counts.total = counts.total.saturating_add(1);
        match ending {
            Ending::Acked => unreachable!("delivered messages are counted together"),
            Ending::Failed => counts.failed += 1,
            Ending::Unfinished(waiting) => {
                self.diagnosis.add_message(src, message, waiting, &self.fabric.topology)
            }
        }
    }

    fn write_trims(&mut self, node: NodeId, trims: &Trims) -> Result<(), Error> {
        let total = &mut self.summary.trimmed_packets;
        *total = total.saturating_add(trims.packets.into());
        self.writer.push(rows::TrimRow {
            from_ns: trims.from.as_nanos(),
            until_ns: trims.until.as_nanos(),
            node: node.0,
            port: trims.port.number(),
            priority: trims.priority.into(),
            src: trims.src.0,
            dst: trims.dst.0,
            packets: trims.packets,
        })
    }

    fn write_pause(
        &mut self,
        node: NodeId,
        port: PortId,
        priority: Priority,
        from: Time,
        until: Time,
    ) -> Result<(), Error> {
        let (from_ns, until_ns) = (from.as_nanos(), until.as_nanos());
        let totals = &mut self.summary.pause;
        totals.total_ns = totals.total_ns.saturating_add(until_ns - from_ns);
        totals.longest_ns = totals.longest_ns.max(until_ns - from_ns);
        let (node, port, priority) = (node.0, port.number(), priority.into());
        self.writer.push(rows::PauseRow { node, port, priority, from_ns, until_ns })
    }

    fn write_port(&mut self, node: NodeId, port: PortId, totals: &PortTotals) -> Result<(), Error> {
        let frames = &mut self.summary.pause.frames;
        *frames = frames.saturating_add(totals.pause_frames_sent);
        for totals in &totals.by_priority {
            if *totals
                != (PriorityTotals { priority: totals.priority, ..PriorityTotals::default() })
            {
                let discarded = self.discarded_arrivals.remove(&(node, port, totals.priority));
                self.writer.push(port_priority_row(node, port, totals, discarded))?;
            }
        }
        self.writer.push(port_row(self.fabric, node, port, totals))
    }

    fn write_node(
        &mut self,
        node: NodeId,
        buffer: Bytes,
        peak: Bytes,
        resent_packets: u64,
    ) -> Result<(), Error> {
        let tier = tier_in_tables(self.fabric.topology.tier(node));
        let name = Some(self.fabric.topology.name(node).to_string().into());
        let server = self.fabric.topology.server_of(node).map(|server| server.0);
        let (node, buffer_bytes, peak_buffer_bytes) = (node.0, buffer.0, peak.0);
        self.writer.push(rows::NodeRow {
            node,
            tier,
            buffer_bytes,
            peak_buffer_bytes,
            resent_packets,
            name,
            server,
        })
    }
}

/// Returns how many messages `records` report as delivered, their payload, and the records that may bear
/// on other totals.
fn count_delivered<'r>(records: &[&'r Record]) -> (u64, u64, Vec<&'r Record>) {
    let (mut delivered, mut bytes, mut others) = (0, 0u64, Vec::new());
    for &record in records {
        match record.event {
            Event::Ended { message, ending: Ending::Acked, .. } => {
                delivered += 1;
                bytes = bytes.saturating_add(message.bytes.0);
            }
            Event::Delivered { .. }
            | Event::Held { .. }
            | Event::Cleared { .. }
            | Event::BackedOff { .. } => {}
            _ => others.push(record),
        }
    }
    (delivered, bytes, others)
}

pub(super) fn drop_cause(cause: DropCause) -> rows::DropCause {
    match cause {
        DropCause::Overflow => rows::DropCause::Overflow,
        DropCause::Lossy => rows::DropCause::Lossy,
        DropCause::CrashedOrCut => rows::DropCause::CrashedOrCut,
        DropCause::Watchdog => rows::DropCause::Watchdog,
        DropCause::Ttl => rows::DropCause::Ttl,
        DropCause::LinkError => rows::DropCause::LinkError,
    }
}

pub(crate) fn port_row(
    fabric: &Fabric,
    node: NodeId,
    port: PortId,
    totals: &PortTotals,
) -> rows::PortRow {
    let PortTotals {
        traffic, marked_packets, pause_frames_sent, paused, peak_queue, filled, ..
    } = *totals;
    let link = fabric.topology.ports(node)[port.index()];
    let slowest = fabric.slowest_link(node, port);
    let least_bps = slowest.outgoing_rate().as_bps().min(slowest.incoming_rate().as_bps());
    rows::PortRow {
        node: node.0,
        port: port.number(),
        peer: link.peer.0,
        peer_port: link.peer_port.number(),
        rate_bps: link.cable.rate.as_bps() as u64,
        delay_ps: link.cable.delay.as_picos(),
        loss_ppb: (link.cable.loss * 1e9).ceil() as u64,
        sent_packets: traffic.sent_packets,
        sent_bytes: traffic.sent_bytes.0,
        received_packets: traffic.received_packets,
        received_bytes: traffic.received_bytes.0,
        marked_packets,
        pause_frames_sent,
        paused_ns: paused.as_nanos(),
        peak_queue_bytes: peak_queue.0,
        limit_reached_ns: filled.map(|(at, _)| at.as_nanos()),
        fill_ns: filled.map(|(_, took)| took.as_nanos()),
        trimmed_packets: totals.trimmed_packets,
        least_rate_bps: (least_bps < link.cable.rate.as_bps()).then_some(least_bps as u64),
        name: fabric.topology.given_port_name(node, port).map(Into::into),
    }
}

fn port_priority_row(
    node: NodeId,
    port: PortId,
    totals: &PriorityTotals,
    watchdog_rx_drops: Option<u64>,
) -> rows::PortPriorityRow {
    rows::PortPriorityRow {
        node: node.0,
        port: port.number(),
        priority: totals.priority.into(),
        sent_packets: totals.sent_packets,
        sent_bytes: totals.sent_bytes.0,
        received_packets: totals.received_packets,
        received_bytes: totals.received_bytes.0,
        pfc_frames_sent: totals.pfc_frames_sent,
        pfc_frames_received: totals.pfc_frames_received,
        paused_ns: totals.paused.as_nanos(),
        resumes: totals.resumes,
        marked_packets: totals.marked_packets,
        peak_queue_bytes: totals.peak_queue.0,
        peak_shared_bytes: totals.peak_shared.0,
        peak_headroom_bytes: totals.peak_headroom.0,
        cnps_sent: totals.cnps_sent,
        cnps_handled: totals.cnps_handled,
        cnps_ignored: totals.cnps_ignored,
        out_of_order_packets: totals.out_of_order_packets,
        naks_received: totals.naks_received,
        timeouts: totals.timeouts,
        watchdog_rx_drops,
    }
}

pub(super) fn tier_in_tables(tier: Tier) -> rows::Tier {
    match tier {
        Tier::Host => rows::Tier::Host,
        Tier::Leaf => rows::Tier::Leaf,
        Tier::Spine => rows::Tier::Spine,
        Tier::Core => rows::Tier::Core,
    }
}
