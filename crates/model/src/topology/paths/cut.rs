//! A set of links of which each packet between two hosts crosses one.

use smallvec::SmallVec;

use super::Paths;
use crate::ids::NodeId;
use crate::topology::{Attachment, LinkProperties};
use crate::units::Rate;

/// How many links of each rate a cut has.
#[derive(Debug, Clone, Default)]
pub(crate) struct Cut(SmallVec<[(Rate, u64); 2]>);

impl Cut {
    pub(super) fn of(links: &[Attachment]) -> Self {
        let mut cut = Self::default();
        for link in links {
            cut.add_links(link.cable.rate, 1);
        }
        cut
    }

    /// Adds the links of another cut, which carries other packets.
    fn add(&mut self, other: &Self) {
        for (rate, links) in other.kinds() {
            self.add_links(rate, links);
        }
    }

    /// Iterates over the rates, each with its number of links.
    pub fn kinds(&self) -> impl Iterator<Item = (Rate, u64)> {
        self.0.iter().copied()
    }

    /// Returns the bits a second of all the links together.
    pub fn bps(&self) -> f64 {
        self.kinds().map(|(rate, links)| rate.as_bps() * links as f64).sum()
    }

    fn add_links(&mut self, rate: Rate, links: u64) {
        match self.0.iter_mut().find(|(known, _)| *known == rate) {
            Some((_, count)) => *count += links,
            None => self.0.push((rate, links)),
        }
    }
}

impl Paths<'_> {
    /// Returns two cuts that limit a message which leaves by all ports of `src`. The first has the
    /// narrowest hop from each of its leaves, and the second the links of `dst`.
    pub(crate) fn cuts_over_all_ports(&self, src: NodeId, dst: NodeId) -> [Cut; 2] {
        let mut first_links = self.links_towards(src, dst);
        first_links.sort_by_key(|link| link.peer);
        let mut narrowest = Cut::default();
        for to_leaf in first_links.chunk_by(|a, b| a.peer == b.peer) {
            // Walking a plane takes long, so it is done only if a later cable is slower than the first.
            let slows = |path: &[LinkProperties]| path.iter().any(|it| it.rate < path[0].rate);
            let is_slowed = self.contenders_via(to_leaf[0], dst).iter().any(|path| slows(path));
            let later = if is_slowed { self.cuts(to_leaf[0].peer, dst) } else { Vec::new() };
            let narrower = |a: Cut, b: Cut| if b.bps() < a.bps() { b } else { a };
            narrowest.add(&later.into_iter().fold(Cut::of(to_leaf), narrower));
        }
        [narrowest, Cut::of(&self.links_towards(dst, src))]
    }

    /// Returns the links of the host `from` by which packets can reach the host `to`.
    pub(crate) fn links_towards(&self, from: NodeId, to: NodeId) -> SmallVec<[Attachment; 8]> {
        let links = self.topology.ports(from);
        self.topology.ports_towards(from, to).map(|port| links[port.index()]).collect()
    }
}
