//! The links between switches that a message took, and when its last packet was on one.

use std::collections::HashMap;

use fabric_model::Fabric;
use fabric_model::ids::NodeId;
use fabric_records::{Error, PathRecords, PathRow, PortRow, Records, Summary, Tier};

use super::WeakPoint;
use super::parts::Timed;

pub(super) struct Links<'a> {
    summary: &'a Summary,
    records: &'a Records,
    fabric: &'a Fabric,
    /// Each port that sent anything to another switch.
    pub used: Vec<&'a PortRow>,
    /// If switches recorded every path, those of some connections.
    paths: HashMap<u64, Vec<PathRow>>,
}

impl<'a> Links<'a> {
    /// Finds what is known of the links of these `messages`.
    pub fn new<'m>(
        summary: &'a Summary,
        records: &'a Records,
        fabric: &'a Fabric,
        messages: impl Iterator<Item = &'m Timed>,
    ) -> Result<Self, Error> {
        let topology = &fabric.topology;
        let is_switch =
            |node: u32| (node as usize) < topology.node_count() && !topology.is_host(NodeId(node));
        let is_used = |it: &&PortRow| it.sent_bytes > 0 && is_switch(it.node) && is_switch(it.peer);
        let used = Vec::from_iter(records.ports.iter().filter(is_used));
        let connections = messages.filter_map(|it| Some((it.row.connection?, Vec::new())));
        let mut paths = HashMap::<_, _>::from_iter(connections);
        if summary.path_records == Some(PathRecords::All) {
            records.paths.for_each(|row| {
                if let Some(rows) = paths.get_mut(&row.connection) {
                    rows.push(row.clone());
                }
            })?;
        }
        Ok(Self { summary, records, fabric, used, paths })
    }

    /// The ports by which a `message` went to another switch. If they were not recorded, these are all
    /// that lead from its sender's switches or to its receiver's.
    pub fn of(&self, message: &Timed) -> Vec<&'a PortRow> {
        let used = || self.used.iter().copied();
        let recorded = Vec::from_iter(used().filter(|it| self.last_use(message, it).is_some()));
        if !recorded.is_empty() {
            return recorded;
        }
        let is_likely = |it: &&PortRow| {
            self.is_leaf_of(it.node, message.row.src) || self.is_leaf_of(it.peer, message.row.dst)
        };
        used().filter(is_likely).collect()
    }

    /// Where and when the last packet of a `message` was on its way to its receiver's switch. If its link is
    /// not known, the busiest is taken.
    pub fn last_packet(&self, message: &Timed) -> Option<WeakPoint> {
        let inbound = self.used.iter().filter(|it| self.is_leaf_of(it.peer, message.row.dst));
        let link = inbound.max_by_key(|it| (self.last_use(message, it), it.sent_bytes))?;
        // A row of paths covers a millisecond, so it may end with a later message of the same QP.
        let at_ns = match self.last_use(message, link).filter(|&it| it <= message.end_ns) {
            // Times are rounded down, so the packet may arrive just after the one that is recorded.
            Some(recorded_ns) => recorded_ns.saturating_add(1),
            None => message.end_ns.saturating_sub(self.time_to_delivery_ns(message, link)?),
        };
        Some(WeakPoint { node: link.node, port: link.port, at_ns })
    }

    fn is_leaf_of(&self, switch: u32, host: u32) -> bool {
        self.fabric.topology.ports(NodeId(host)).iter().any(|it| it.peer.0 == switch)
    }

    /// The end of the last row of paths that has the QP of a `message` on this `link` during the message.
    fn last_use(&self, message: &Timed, link: &PortRow) -> Option<u64> {
        let rows = self.paths.get(&message.row.connection?)?.iter();
        let rows = rows.filter(|it| it.node == link.node && it.has_port(link.port));
        let during =
            rows.filter(|it| it.from_ns < message.end_ns && it.until_ns >= message.start_ns);
        during.map(|it| it.until_ns).max()
    }

    /// How long the last packet of a `message` takes from the middle of a `link` to its delivery, if it meets no queue.
    fn time_to_delivery_ns(&self, Timed { row, .. }: &Timed, link: &PortRow) -> Option<u64> {
        let Self { summary, records, fabric, .. } = self;
        let last_hop =
            records.ports.iter().find(|it| (it.node, it.peer) == (link.peer, row.dst))?;
        let payload = fabric.settings.packet.payload.0;
        let frame = summary.full_frame_bytes.saturating_sub(payload)
            + row.bytes.saturating_sub(1) % payload
            + 1;
        let sending_ns = frame as f64 * 8e9 / last_hop.rate_bps as f64;
        let cables_ns = (last_hop.delay_ps as f64 + link.delay_ps as f64 / 2.0) / 1e3;
        let pipelines_ns =
            summary.switch_latency_ns.saturating_add(summary.pipelines_ns(Tier::Leaf, Tier::Host));
        Some(pipelines_ns.saturating_add((sending_ns + cables_ns).ceil() as u64))
    }
}
