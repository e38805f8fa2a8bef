//! The links whose bits `bit_errors` faults corrupt.

use fabric_model::Fabric;
use fabric_model::fault::FaultKind;
use fabric_model::ids::{NodeId, PortId};
use fabric_model::units::Time;

use crate::board::LinkId;
use crate::links::Links;

/// One direction of one cable, while one fault strikes it.
struct BadCable {
    link: LinkId,
    /// The port at which its packets arrive and are discarded.
    far_end: (NodeId, PortId),
    during: std::ops::Range<Time>,
    /// The probability that it loses a full packet of its link, of which it may be only one cable.
    loss: f64,
}

pub(crate) struct Corruption(Vec<BadCable>);

impl Corruption {
    pub fn new(fabric: &Fabric, links: &Links) -> Self {
        let (topology, mut cables) = (&fabric.topology, Vec::new());
        let bits = (fabric.settings.packet.payload + fabric.header_and_ack().0).as_f64() * 8.0;
        for fault in &fabric.faults {
            let FaultKind::BitErrors { ber, .. } = fault.kind else { continue };
            let ports = topology.port_ids(fault.node).zip(topology.ports(fault.node));
            for (port, it) in ports.filter(|it| fault.strikes(fault.node, it.0, topology)) {
                let ends = [(fault.node, port), (it.peer, it.peer_port)];
                for [(node, port), far_end] in [ends, [ends[1], ends[0]]] {
                    let link = links.at(node, port);
                    let width = links.all[link as usize].ports.len() as f64;
                    let loss = -libm::expm1(bits * libm::log1p(-ber)) / width;
                    cables.push(BadCable { link, far_end, during: fault.from..fault.until, loss });
                }
            }
        }
        cables.sort_by_key(|it| it.link);
        Self(cables)
    }

    fn of_link(&self, link: LinkId) -> impl Iterator<Item = &BadCable> + Clone {
        self.0[self.0.partition_point(|it| it.link < link)..]
            .iter()
            .take_while(move |it| it.link == link)
    }

    fn along(&self, links: &[LinkId], now: Time) -> impl Iterator<Item = &BadCable> + Clone {
        links.iter().flat_map(|&it| self.of_link(it)).filter(move |it| it.during.contains(&now))
    }

    /// Returns whether any of these `links` ever corrupts bits.
    pub fn ever_strikes(&self, links: &[LinkId]) -> bool {
        links.iter().any(|&it| self.of_link(it).next().is_some())
    }

    /// Returns the probability that these `links` lose a full packet `now`.
    pub fn loss_along(&self, links: &[LinkId], now: Time) -> f64 {
        self.along(links, now).fold(0.0, |sum, it| sum + (1.0 - sum) * it.loss)
    }

    /// Returns the port that discards a packet which these `links` have lost, for a uniform `draw` below 1.
    pub fn port_for(&self, links: &[LinkId], now: Time, draw: f64) -> Option<(NodeId, PortId)> {
        let (cables, mut sum) = (self.along(links, now), 0.0);
        let drawn = draw * cables.clone().map(|it| it.loss).sum::<f64>();
        let is_reached = |it: &&BadCable| {
            sum += it.loss;
            sum >= drawn
        };
        cables.into_iter().find(is_reached).map(|it| it.far_end)
    }
}
