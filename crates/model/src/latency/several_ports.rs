//! The ideal completion time of a message that a NIC sprays over several of its ports.
//!
//! Every packet crosses one link of each *cut*, such as the sender's ports or the receiver's. A link
//! that carries n packets delivers the last of them no sooner than a lone packet's trip, plus the time
//! of the n - 1 before it. The bound is therefore the quickest trip, plus the longest such wait that any
//! cut forces. It holds however the planes differ in rate, length or number of hops.

use smallvec::SmallVec;

use super::Latency;
use crate::ids::NodeId;
use crate::topology::{Attachment, Paths};
use crate::units::{Bytes, Duration, Rate};

impl Latency<'_> {
    /// Returns the highest rate of one message from `src` to `dst` in bits a second, or `None` if it
    /// leaves by only one port.
    pub fn bps_over_ports(self, paths: &Paths, (src, dst): (NodeId, NodeId)) -> Option<f64> {
        self.first_links(paths, (src, dst))?;
        let [first, last] = paths.cuts_over_all_ports(src, dst).map(|cut| cut.bps());
        Some((first * self.share_at(0)).min(last))
    }

    /// Returns the ideal time of a message from `src` to `dst` and that of its last ACK, or `None` if it leaves by
    /// only one port.
    pub(super) fn ideal_times_over_ports(
        self,
        paths: &Paths,
        (src, dst): (NodeId, NodeId),
        message: Bytes,
    ) -> Option<[Duration; 2]> {
        let first_links = self.first_links(paths, (src, dst))?;
        let contenders =
            Vec::from_iter(first_links.iter().flat_map(|&link| paths.contenders_via(link, dst)));
        let sizes = &self.settings.packet;
        let quickest_trip = |frame: Bytes| {
            let trips = contenders
                .iter()
                .map(|path| self.sending_times(path.iter(), frame) + self.fixed_on_path(path));
            trips.min().unwrap_or_default()
        };
        let (full_packets, rest) =
            (message.0 / sizes.payload.0, Bytes(message.0 % sizes.payload.0));
        let mut there = quickest_trip(rest + sizes.header);
        if full_packets > 0 {
            let frame = sizes.payload + sizes.header;
            let cuts = paths.cuts_over_all_ports(src, dst);
            let [first, last] =
                [0, 1].map(|hop| self.wait_at(hop, cuts[hop].kinds(), full_packets, frame));
            there = quickest_trip(frame) + first.max(last);
        }
        Some([there, contenders.iter().map(|path| self.ack_time(path)).min().unwrap_or_default()])
    }

    /// Returns the links by which one message leaves `src`, if there are several.
    fn first_links(
        self,
        paths: &Paths,
        (src, dst): (NodeId, NodeId),
    ) -> Option<SmallVec<[Attachment; 8]>> {
        let sprays = self.settings.nic.sprays_over_ports();
        sprays.then(|| paths.links_towards(src, dst)).filter(|links| links.len() > 1)
    }

    /// Returns how long the last of so many `packets` must wait to start on a link of a `cut`, if all are
    /// there at once. The cut is given as rates, each with its number of links. Its `hop` is 0 if those
    /// are the sender's.
    fn wait_at(
        self,
        hop: usize,
        cut: impl Iterator<Item = (Rate, u64)>,
        packets: u64,
        frame: Bytes,
    ) -> Duration {
        let time_of = |rate: Rate| self.sending_time(hop, rate, frame).as_picos().max(1);
        let kinds = SmallVec::<[_; 2]>::from_iter(cut.map(|(rate, n)| (time_of(rate), n)));
        let started_by = |wait: u64| {
            let started = kinds.iter().map(|&(time, links)| links.saturating_mul(1 + wait / time));
            started.fold(0, u64::saturating_add)
        };
        let alone = kinds.iter().map(|&(time, links)| time.saturating_mul((packets - 1) / links));
        let (mut least, mut enough) = (0, alone.min().unwrap_or_default());
        while least < enough {
            let middle = least.midpoint(enough);
            if started_by(middle) >= packets {
                enough = middle;
            } else {
                least = middle + 1;
            }
        }
        Duration::from_picos(enough)
    }
}
