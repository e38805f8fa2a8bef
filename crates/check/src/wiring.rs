//! The links, as the `ports` table gives them.

use fabric_records::{Error, NodeNames, NodeRow, PortRow, Run, Summary, Table, Tier};
use rustc_hash::FxHashSet;

use crate::unrecorded::Gaps;

const PICOS_PER_NANO: u64 = 1_000;
/// The least that Ethernet sends, with its preamble and gap. By default a pause frame is this size.
const MIN_FRAME_BYTES: u64 = 84;

/// A node and one of its ports.
pub(crate) type End = (u32, u16);

/// A link, seen from one end.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub far_end: End,
    pub is_lossy: bool,
    /// The longest from a frame's being scheduled at this end until the far end acts on it.
    pub outbound_ns: u64,
    /// The longest from a frame's being scheduled at the far end until this end acts on it. It
    /// differs from `outbound_ns` on a host's link, because NICs and switches have other latencies.
    pub inbound_ns: u64,
    /// The longest until this end can know that a storm or a freeze has ended: the word waits for a frame
    /// and a PFC frame, and then takes its own time.
    pub news_ns: u64,
    /// For how long after a pause of this end begins the packets already sent may earn another.
    pub echo_ns: u64,
    /// The least time in which a packet sent after a pause may earn another.
    pub release_ns: u64,
    /// The least time that any frame takes to leave.
    pub smallest_frame_ns: u64,
    /// From this end, in the whole run.
    pub sent_packets: u64,
}

impl Link {
    fn new(port: &PortRow, [near, far]: [Tier; 2], summary: &Summary) -> Self {
        let picos_at = |rate_bps: u64, bytes: u64| {
            let picos = u128::from(bytes) * 8_000_000_000_000 / u128::from(rate_bps.max(1));
            u64::try_from(picos).unwrap_or(u64::MAX)
        };
        // The longest times go by the link's lowest rate, and the least time by its highest.
        let picos_for = |bytes| picos_at(port.least_rate_bps.unwrap_or(port.rate_bps), bytes);
        let least_picos_for = |bytes| picos_at(port.rate_bps, bytes);
        let full_frame = picos_for(summary.full_frame_bytes);
        let outbound_pipelines_ns = summary.pipelines_ns(near, far);
        let on_cable_ns = port.delay_ps.saturating_add(full_frame).div_ceil(PICOS_PER_NANO);
        let inbound_ns = on_cable_ns.saturating_add(summary.pipelines_ns(far, near));
        // On a short or slow link, a small packet can cross and earn the next pause in less time
        // than a full frame takes. That is progress too.
        let smallest_frame = match summary.smallest_frame_bytes {
            0 => MIN_FRAME_BYTES,
            bytes => bytes.min(MIN_FRAME_BYTES),
        };
        let smallest_trip = port.delay_ps.saturating_add(least_picos_for(smallest_frame));
        let control_frame = summary.control_frame_bytes.max(MIN_FRAME_BYTES);
        // If control frames are the longer ones, the frame in the way may be one of them. A timed
        // XON of each priority may then end meanwhile too, and its XOFF goes first.
        let is_longer = control_frame > summary.full_frame_bytes;
        let more = if is_longer { 1 + summary.lossless_priorities.len() as u64 } else { 0 };
        let news = picos_for(control_frame.saturating_mul(2 + more));
        Self {
            far_end: (port.peer, port.peer_port),
            is_lossy: port.loss_ppb > 0,
            outbound_ns: on_cable_ns.saturating_add(outbound_pipelines_ns),
            inbound_ns,
            news_ns: inbound_ns.saturating_add(news.div_ceil(PICOS_PER_NANO)),
            // A frame there, and the pause back behind a frame. The third flight is for the pause
            // frames themselves. Only the packet crosses the pipelines.
            echo_ns: (3 * on_cable_ns)
                .saturating_add(outbound_pipelines_ns)
                .saturating_add(summary.pause_reaction_ns),
            release_ns: least_picos_for(summary.full_frame_bytes)
                .min(smallest_trip.saturating_mul(2))
                / PICOS_PER_NANO,
            smallest_frame_ns: least_picos_for(smallest_frame) / PICOS_PER_NANO,
            sent_packets: port.sent_packets,
        }
    }
}

/// Which port is joined to which.
pub struct Wiring {
    /// In order of their ends.
    links: Vec<(End, Link)>,
    hosts: FxHashSet<u32>,
    pub(crate) names: NodeNames,
}

impl Wiring {
    /// Reads the `ports` and `nodes` tables.
    pub fn read(run: &Run) -> Result<Self, Error> {
        Ok(Self::from_rows(&run.summary, &run.table()?, &run.table()?))
    }

    pub(crate) fn from_rows(
        summary: &Summary,
        ports: &Table<PortRow>,
        nodes: &Table<NodeRow>,
    ) -> Self {
        let hosts = nodes.into_iter().filter(|node| node.tier == Tier::Host).map(|node| node.node);
        let hosts = FxHashSet::from_iter(hosts);
        // Switches of all tiers have the same latency.
        let tier = |node| if hosts.contains(&node) { Tier::Host } else { Tier::Leaf };
        let own = |port: &PortRow| {
            ((port.node, port.port), Link::new(port, [port.node, port.peer].map(tier), summary))
        };
        let mut links = Vec::with_capacity(ports.len());
        links.extend(ports.iter().map(own));
        links.sort_unstable_by_key(|&(end, _)| end);
        // A node that died may have left no rows of its own.
        let ends = FxHashSet::from_iter(links.iter().map(|&(end, _)| end));
        for port in ports.iter().filter(|it| !ends.contains(&(it.peer, it.peer_port))) {
            let reverse = Link {
                far_end: (port.node, port.port),
                sent_packets: port.received_packets,
                ..Link::new(port, [port.peer, port.node].map(tier), summary)
            };
            links.push(((port.peer, port.peer_port), reverse));
        }
        links.sort_unstable_by_key(|&(end, _)| end);
        links.dedup_by_key(|&mut (end, _)| end);
        // A live node that was killed has lost its count, so its peer's must stand in for it. If
        // both have, nothing shows that a port sent too few packets.
        let gaps = Gaps::of(summary);
        for port in ports.into_iter().filter(|port| gaps.has_any_at(port.peer)) {
            let received =
                if gaps.has_any_at(port.node) { u64::MAX } else { port.received_packets };
            if let Ok(place) = links.binary_search_by_key(&(port.peer, port.peer_port), |it| it.0) {
                let (_, link) = &mut links[place];
                link.sent_packets = link.sent_packets.max(received);
            }
        }
        Self { links, hosts, names: NodeNames::from_rows(nodes).with_ports(ports) }
    }

    pub(crate) fn link(&self, end: End) -> Option<&Link> {
        Some(&self.links[self.links.binary_search_by_key(&end, |it| it.0).ok()?].1)
    }

    pub(crate) fn links_of(&self, node: u32) -> impl Iterator<Item = (End, &Link)> {
        let later = &self.links[self.links.partition_point(|it| it.0 < (node, 0))..];
        later.iter().take_while(move |(end, _)| end.0 == node).map(|(end, link)| (*end, link))
    }

    pub(crate) fn is_host(&self, node: u32) -> bool {
        self.hosts.contains(&node)
    }
}
