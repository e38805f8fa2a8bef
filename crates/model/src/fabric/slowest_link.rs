//! The slowest rate that a link can have in a run, and the times that follow from it.
//!
//! A `slow_link` fault and `nic.efficiency` make frames take longer than their cable's rate says. Every
//! rule that waits for a frame takes its time from here, so that it never gives up on a healthy peer.

use std::collections::BTreeMap;

use crate::fabric::Fabric;
use crate::fault::{Fault, FaultKind};
use crate::ids::{NodeId, PortId};
use crate::settings::{SharesOfRate, beyond_an_xoff, round_trip_of_pause_at};
use crate::topology::DirectedLink;
use crate::units::{Bytes, Duration, Rate};

/// The link at one port, with each direction at the slowest rate that it has in some span of time.
#[derive(Clone, Copy)]
pub struct SlowestLink<'a> {
    fabric: &'a Fabric,
    /// The direction from the peer to this port.
    pub(crate) incoming: DirectedLink,
    shares: SharesOfRate,
}

impl Fabric {
    /// Returns the link at `port` of `node` at its slowest in the whole run. This reads every fault.
    pub fn slowest_link(&self, node: NodeId, port: PortId) -> SlowestLink<'_> {
        self.slowest_under(self.faults.iter(), node, port)
    }

    fn slowest_under<'a>(
        &self,
        faults: impl Iterator<Item = &'a Fault> + Clone,
        node: NodeId,
        port: PortId,
    ) -> SlowestLink<'_> {
        let link = self.topology.ports(node)[port.index()];
        let least = |node, port| self.share_of_rate(node, port, faults.clone());
        let shares =
            SharesOfRate { sender: least(link.peer, link.peer_port), receiver: least(node, port) };
        self.link_slowed_to(shares, node, port)
    }

    /// Returns the link at `port` of `node`, if that port receives from a peer with these `shares`.
    pub(crate) fn link_slowed_to(
        &self,
        shares: SharesOfRate,
        node: NodeId,
        port: PortId,
    ) -> SlowestLink<'_> {
        SlowestLink { fabric: self, incoming: self.topology.incoming(node, port), shares }
    }

    /// Iterates over [`Self::slowest_link`] of every port.
    pub(crate) fn slowest_links(&self) -> impl Iterator<Item = SlowestLink<'_>> {
        let mut by_ends = BTreeMap::<_, Vec<&Fault>>::new();
        for fault in &self.faults {
            if let FaultKind::SlowLink { peer, .. } = fault.kind {
                for ends in [(fault.node, peer), (peer, fault.node)] {
                    by_ends.entry(ends).or_default().push(fault);
                }
            }
        }
        let ports_of = |node| self.topology.port_ids(node).map(move |port| (node, port));
        self.topology.nodes().flat_map(ports_of).map(move |(node, port)| {
            let faults = by_ends.get(&(node, self.topology.ports(node)[port.index()].peer));
            self.slowest_under(faults.into_iter().flatten().copied(), node, port)
        })
    }

    /// Returns the longest [`SlowestLink::round_trip_of_watchdog`] of any port.
    pub(crate) fn longest_round_trip_of_watchdog(&self) -> Duration {
        self.slowest_links().map(SlowestLink::round_trip_of_watchdog).max().unwrap_or_default()
    }
}

impl SlowestLink<'_> {
    /// Returns the rate at which this port sends.
    pub fn outgoing_rate(self) -> Rate {
        self.incoming.cable.rate * self.shares.receiver
    }

    /// Returns the rate at which the peer sends.
    pub fn incoming_rate(self) -> Rate {
        self.incoming.cable.rate * self.shares.sender
    }

    /// Returns the time from when the peer starts to send the largest frame until this node acts on it.
    pub fn longest_crossing(self) -> Duration {
        self.incoming_time(self.fabric.largest_frame()) + self.fabric.latency().fixed(self.incoming)
    }

    /// Returns how long packets can go on arriving after this port has decided to send XOFF.
    pub(crate) fn round_trip_of_pause(self) -> Duration {
        let Self { fabric, incoming, shares } = self;
        round_trip_of_pause_at(shares, incoming, &fabric.settings, fabric.largest_frame())
    }

    /// Returns the longest that a healthy peer takes to respond to an XOFF or to a control frame.
    pub(crate) fn round_trip_of_watchdog(self) -> Duration {
        self.round_trip_of_pause() + beyond_an_xoff(self.incoming, &self.fabric.settings)
    }

    /// Returns the longest from when the peer starts to send a frame until it has that frame's credits back, if this
    /// node returns them at once. The update may wait behind a frame.
    pub(crate) fn round_trip_of_credit(self) -> Duration {
        let (latency, outgoing) = (self.fabric.latency(), self.incoming.reversed());
        let sending = latency.serialisation(outgoing.cable, self.fabric.largest_frame()) * 2;
        self.longest_crossing()
            + sending.scaled(1.0 / self.shares.receiver)
            + latency.fixed(outgoing)
    }

    /// Returns how long the peer's XOFF holds at this port, if pauses expire.
    ///
    /// The peer refreshes it after half of `pfc.quanta`, and the refresh may wait behind a slow frame.
    /// Hardware has no such race: a link that has slowed down counts quanta in its longer bit times, and
    /// a NIC that cannot fill its link still sends each frame at line rate. So the XOFF outlasts that wait.
    pub(crate) fn pause_hold_time(self) -> Option<Duration> {
        let settings = &self.fabric.settings;
        let nominal = settings.pfc.hold_time(self.incoming.cable.rate.byte_time())?;
        let wait = self.incoming_time(self.fabric.largest_frame())
            + self.incoming_time(settings.packet.pause);
        Some(nominal.max(nominal.scaled(0.5) + wait))
    }

    fn incoming_time(self, frame: Bytes) -> Duration {
        let nominal = self.fabric.latency().serialisation(self.incoming.cable, frame);
        nominal.scaled(1.0 / self.shares.sender)
    }
}
