//! The links and the buffers of the fluid model, with their thresholds.

use std::ops::Range;

use fabric_model::ecn::PortEcn;
use fabric_model::fault::{Fault, FaultKind};
use fabric_model::ids::{NodeId, PortId};
use fabric_model::invalid::Invalid;
use fabric_model::settings::{Balance, NicSettings, PathSelection};
use fabric_model::topology::Topology;
use fabric_model::units::{Duration, Rate, Time};
use fabric_model::{Fabric, SliceLayout};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::board::LinkId;
use crate::clock::{Picos, picos, time};
use crate::groups;

/// One direction of a cable, or of all the cables between two [groups]. A slow receiver takes its data in
/// over a further link, which has no port.
///
/// What decides a pause lies in its first cache line.
#[derive(Debug, Clone, Default)]
#[repr(C, align(64))]
pub(crate) struct Link {
    /// How many of the ports work. Thresholds apply to a port's share of a queue.
    pub width: f64,
    /// The bytes that the link sends in a step.
    pub capacity: f64,
    /// Whether a `slow_link` that will end holds any of its ports back.
    pub is_slowed: bool,
    /// The link of the other direction.
    pub reverse: LinkId,
    /// Whether a NIC sends on the link. Its data then waits in the QPs, and not in a queue.
    pub is_from_host: bool,
    /// The indexes of the [`Pool`] of the link's queues, and of that at its far end.
    pub pool: u32,
    pub peer_pool: u32,
    /// The peer's XOFF threshold is `xoff`, plus `alpha` times what is free in one slice of its pool.
    pub xoff: f64,
    pub alpha: f64,
    /// How far below that threshold the peer sends an XON.
    pub xon_offset: f64,
    /// The whole steps of a round trip in the cable. Bytes cross it at once, so a PFC frame takes all of that time.
    pub steps_in_cable: u64,
    /// The delay of the longest of its cables.
    pub longest_delay: Duration,
    pub ecn: Option<PortEcn>,
    /// The depth at which a port trims lossy data.
    pub trims_at: f64,
    pub ports: SmallVec<[(NodeId, PortId); 2]>,
}

/// The shared pools of all the slices of a group's switches.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pool {
    pub size: f64,
    pub slices: f64,
    pub switches: u64,
    /// The lowest [`Link::xoff`] and [`Link::alpha`] of the links that lead to the group.
    pub least_xoff: f64,
    pub least_alpha: f64,
}

#[derive(Debug)]
pub(crate) struct Links {
    pub all: Vec<Link>,
    /// The pool of each group, at the index of its lowest node.
    pub pools: Vec<Pool>,
    /// The link of every port, node after node, and where each node's ports begin in that list.
    of_ports: Vec<LinkId>,
    first_ports: Vec<u32>,
    /// The link over which each slow receiver takes its data in.
    pub intakes: FxHashMap<NodeId, LinkId>,
}

impl Links {
    pub fn new(fabric: &Fabric, step: Picos) -> Result<Self, Invalid> {
        let (topology, groups) = (&fabric.topology, groups::of(fabric)?);
        let mut links = Self {
            all: Vec::new(),
            pools: vec![
                Pool {
                    size: 0.0,
                    slices: 0.0,
                    switches: 0,
                    least_xoff: f64::MAX,
                    least_alpha: f64::MAX
                };
                groups.len()
            ],
            of_ports: Vec::new(),
            first_ports: Vec::new(),
            intakes: FxHashMap::default(),
        };
        let mut between_groups = FxHashMap::default();
        for node in topology.nodes() {
            links.first_ports.push(links.of_ports.len() as u32);
            let is_host = topology.is_host(node);
            let sprays = if is_host {
                fabric.settings.nic.sprays_over_ports()
            } else {
                groups::sprays(fabric)
            };
            for (port, attachment) in topology.port_ids(node).zip(topology.ports(node)) {
                let ends = [node, attachment.peer].map(|it| groups[it.index()]);
                let new = links.all.len() as LinkId;
                let link = if sprays { *between_groups.entry(ends).or_insert(new) } else { new };
                if link == new {
                    links.all.push(Link::at(node, port, ends, fabric, step));
                }
                let Link { ports, longest_delay, .. } = &mut links.all[link as usize];
                ports.push((node, port));
                *longest_delay = attachment.cable.delay.max(*longest_delay);
                links.of_ports.push(link);
            }
            if !is_host {
                let (pool, slices) =
                    (&mut links.pools[groups[node.index()] as usize], fabric.buffer_layout(node));
                pool.size +=
                    slices.iter().map(SliceLayout::pool).map(|it| it.as_f64()).sum::<f64>();
                pool.slices += slices.len() as f64;
                pool.switches += 1;
            }
        }
        for index in 0..links.all.len() {
            let (node, port) = links.all[index].ports[0];
            let attachment = topology.ports(node)[port.index()];
            links.all[index].reverse = links.at(attachment.peer, attachment.peer_port);
            let Link { peer_pool, xoff, alpha, .. } = links.all[index];
            let pool = &mut links.pools[peer_pool as usize];
            pool.least_xoff = pool.least_xoff.min(xoff);
            pool.least_alpha = pool.least_alpha.min(alpha);
        }
        links.add_intakes(fabric, step);
        Ok(links)
    }

    fn add_intakes(&mut self, fabric: &Fabric, step: Picos) {
        let nic = &fabric.settings.nic;
        for host in fabric.topology.hosts() {
            let Some(rate) = nic.receive_rate(host) else { continue };
            let id = self.all.len() as LinkId;
            self.intakes.insert(host, id);
            self.pools[host.index()].size = nic.receive_buffer.as_f64() * 2.0;
            self.pools[host.index()].slices = 1.0;
            self.all.push(Link {
                width: 1.0,
                capacity: bytes_in(rate, step),
                reverse: id,
                pool: host.0,
                peer_pool: host.0,
                xoff: f64::INFINITY,
                trims_at: f64::INFINITY,
                ..Link::default()
            });
        }
    }

    #[inline]
    pub fn at(&self, node: NodeId, port: PortId) -> LinkId {
        self.of_ports[self.first_ports[node.index()] as usize + port.index()]
    }

    /// Returns whether ports that act as one link differ in rate or by over half a `step` in delay, or whether several links
    /// miss a switch of the group above.
    pub fn are_uneven(&self, topology: &Topology, step: Picos) -> bool {
        let differs = |link: &Link| {
            let cables =
                || link.ports.iter().map(|&(node, port)| topology.ports(node)[port.index()].cable);
            let delays = || cables().map(|it| it.delay.as_picos());
            cables().zip(cables().skip(1)).any(|(a, b)| a.rate != b.rate)
                || delays().max() > delays().min().map(|it| it + step / 2)
        };
        let merged = || self.all.iter().filter(|link| link.ports.len() > 1);
        let misses_a_switch = |link: &&Link| {
            let senders = link.ports.chunk_by(|a, b| a.0 == b.0).count() as u64;
            !link.is_from_host && senders < self.pools[link.pool as usize].switches
        };
        merged().any(differs) || self.all.iter().filter(misses_a_switch).count() > 1
    }

    /// Gives each link the capacity, in the step from `now`, of those of its ports for which `works` is true.
    pub fn set_capacities(
        &mut self,
        fabric: &Fabric,
        step: Picos,
        now: Picos,
        works: impl Fn(NodeId, PortId) -> bool,
    ) {
        let settings = &fabric.settings;
        let is_oblivious = settings.routing.balance == Balance::Spray
            || (settings.routing.balance == Balance::Ecmp
                && settings.nic.path_selection == PathSelection::Oblivious);
        let parts = slowdowns_in(now..now + step, fabric);
        for link in self.all.iter_mut().filter(|link| !link.ports.is_empty()) {
            let (mut working_ports, mut shares, mut least_per_share) = (0, 0.0, f64::MAX);
            for ports in link.ports.chunk_by(|a, b| a.0 == b.0) {
                let working = ports.iter().filter(|&&(node, port)| works(node, port));
                let each = working.map(|&(node, port)| {
                    let rate = fabric.topology.ports(node)[port.index()].cable.rate;
                    let shares = parts.iter().map(|(of_step, in_force)| {
                        of_step * fabric.share_of_rate(node, port, in_force.iter().copied())
                    });
                    (bytes_in(rate, step) * shares.sum::<f64>()).round()
                });
                let Some(slowest) = each.clone().reduce(f64::min) else { continue };
                let count = each.clone().count();
                // Every port gets an equal share of oblivious spraying, so the slowest sets the pace.
                let of_node = if is_oblivious && !link.is_from_host {
                    slowest * count as f64
                } else {
                    each.sum()
                };
                working_ports += count;
                shares += ports.len() as f64;
                least_per_share = least_per_share.min(of_node / ports.len() as f64);
            }
            let ending = || parts[0].1.iter().copied().filter(|it| it.until != Time::NEVER);
            link.is_slowed = ending().next().is_some()
                && link.ports.iter().any(|&(node, port)| {
                    fabric.share_of_rate(node, port, ending())
                        < fabric.share_of_rate(node, port, std::iter::empty())
                });
            link.width = working_ports.max(1) as f64;
            // Those who send to a group cannot see which of its switches is short of capacity further on. Each gets its
            // usual share as long as it has any, so the slowest sets the pace here too.
            link.capacity = (least_per_share * shares).round();
        }
    }
}

/// Cuts a `step` wherever a `slow_link` begins or ends. Returns the share of each part, and those that are in force in it.
fn slowdowns_in(step: Range<Picos>, fabric: &Fabric) -> Vec<(f64, Vec<&Fault>)> {
    let all = || fabric.faults.iter().filter(|it| matches!(it.kind, FaultKind::SlowLink { .. }));
    let within = all().flat_map(|it| [it.from, it.until]).map(picos).filter(|at| step.contains(at));
    let mut cuts = Vec::from_iter(within.chain([step.start, step.end]));
    cuts.sort_unstable();
    cuts.dedup();
    let part = |&[from, until]: &[Picos; 2]| {
        let share = (until - from) as f64 / (step.end - step.start) as f64;
        (share, all().filter(|it| it.is_in_force(time(from))).collect())
    };
    cuts.array_windows().map(part).collect()
}

fn bytes_in(rate: Rate, step: Picos) -> f64 {
    rate.bytes_in(Duration::from_picos(step)).round()
}

impl Link {
    /// Returns a link without ports, whose thresholds are those of this `port` of `node`.
    fn at(
        node: NodeId,
        port: PortId,
        [pool, peer_pool]: [u32; 2],
        fabric: &Fabric,
        step: Picos,
    ) -> Self {
        let (way, settings) = (fabric.topology.outgoing(node, port), &fabric.settings);
        let rate = way.cable.rate;
        let peer = fabric.switch_settings(NodeId(peer_pool));
        let (xoff, alpha) = match peer.xoff {
            _ if way.to_host => (settings.nic.receive_buffer, 0.0),
            Some(xoff) => (xoff + peer.reserve, 0.0),
            None => (peer.reserve, peer.alpha_at(rate)),
        };
        let trims_at = fabric.trimming_threshold(node, rate, way.to_host);
        Self {
            is_from_host: way.from_host,
            pool,
            peer_pool,
            xoff: xoff.as_f64(),
            alpha,
            xon_offset: if way.to_host {
                xoff.as_f64() * (1.0 - NicSettings::XON_SHARE)
            } else {
                peer.xon_offset.as_f64()
            },
            steps_in_cable: (way.cable.delay * 2 + settings.pfc.reaction).as_picos() / step,
            ecn: fabric
                .ecn_at(node, rate)
                .filter(|_| !(way.to_host && fabric.needs.skips_last_hop_marks)),
            trims_at: trims_at.map_or(f64::INFINITY, |it| it.as_f64()),
            ..Self::default()
        }
    }
}
