//! What switches and NICs have in common, so that a [`crate::Node`] can be either.

use derive_more::{Add, Sub, Sum};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::fabric::Fabric;
use crate::fault::FaultEvent;
use crate::ids::PortId;
use crate::packet::{Frame, Packet};
use crate::units::{Bytes, Time};

/// A state machine that frames and timers drive.
pub(crate) trait Device {
    fn receive(&mut self, port: PortId, frame: Frame, cx: &mut Context<'_>);
    /// The same, for the usual kind of frame.
    fn receive_packet(&mut self, port: PortId, packet: Box<Packet>, cx: &mut Context<'_>)
    -> Timers;
    fn next_timer(&self) -> Time;
    /// Does at least one thing that is due at `cx.now`, which is `next_timer`.
    fn on_timer(&mut self, cx: &mut Context<'_>);
    fn schedule(&mut self, at: Time, change: FaultEvent);
    fn progress(&self, fabric: &Fabric) -> ProgressCounters;
    /// Writes down its totals, and whatever is left undone.
    fn finish(self, cx: &mut Context<'_>);
}

/// What a packet has done to [`Device::next_timer`].
#[derive(PartialEq, Eq)]
pub(crate) enum Timers {
    Unchanged,
    MayHaveChanged,
}

/// How far some nodes have got. Censuses add up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Add, Sub, Sum, Serialize, Deserialize)]
pub struct ProgressCounters {
    /// Hosts with a message still to start or to finish.
    pub busy_hosts: u64,
    /// Those of them that will do nothing until another host does something.
    pub waiting_hosts: u64,
    /// How many notices hosts have had from each other.
    pub out_of_band_events: u64,
    /// Hosts that are working through packets that they have received.
    pub draining_hosts: u64,
    /// Nodes that know of a fault, a repair or new routes still to come.
    pub nodes_with_pending_faults: u64,
    /// What waits in the buffers of switches that are not frozen.
    pub buffered: Bytes,
    /// Data packets, ACKs and NAKs, once for each link that they were sent on.
    pub transmissions: u64,
    /// Payload sent for the first time.
    pub payload_sent: Bytes,
}
