//! Gives an engine without NICs the QPs and the paths that a NIC would choose.

use serde::{Deserialize, Serialize};

use super::{EntropyPicker, QpIdentity, Tracer};
use crate::fabric::Fabric;
use crate::ids::{NodeId, PortId};
use crate::message::{ChannelKind, Message};
use crate::settings::{QpCount, QpTimers};
use crate::units::Bytes;
use crate::workload::ReadyMessage;

/// Chooses the port and the entropy value of each QP that one host opens.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct QpOpener {
    host: NodeId,
    picker: EntropyPicker,
}

impl QpOpener {
    /// Creates the opener of a `host` that has no QP yet.
    pub fn new(fabric: &Fabric, host: NodeId) -> Self {
        Self { host, picker: EntropyPicker::new(fabric, host) }
    }

    /// Returns the port and the entropy value of the QP that is opened for `message`, or `None` if no
    /// route joins the hosts. The QP has this `turn` in its pool, unless it carries only one message.
    /// `tracer` must know of no lost links.
    pub fn open(
        &mut self,
        tracer: &Tracer<'_>,
        message: &Message,
        channel: u8,
        turn: Option<u64>,
    ) -> Option<(PortId, u16)> {
        let (fabric, Message { id, dst, priority, .. }) = (tracer.fabric(), *message);
        let of_pool = |turn| QpIdentity::Pool { turn, priority, channel };
        let identity = turn.map_or(QpIdentity::Message(id), of_pool);
        let path = if ChannelKind::of(channel) == ChannelKind::ClearToSend {
            self.picker.pick_apart(dst, identity, fabric)
        } else {
            let has_choice = EntropyPicker::needs_routes(self.host, &fabric.topology);
            let routes = has_choice.then(|| tracer.routes(self.host));
            self.picker.pick(dst, identity, routes, fabric)
        };
        path.map(|path| (path.port, path.entropy))
    }
}

impl Fabric {
    /// Returns how many QPs take turns to carry the messages of one priority and `channel` from `src` to
    /// `dst`, or `None` if every message gets a QP of its own.
    pub fn pool_size(&self, (src, dst): (NodeId, NodeId), channel: u8) -> Option<u64> {
        let Self { settings, topology, .. } = self;
        let QpCount::PerPair(count) = self.qps_between(src, dst) else { return None };
        Some(match ChannelKind::of(channel) {
            ChannelKind::Plain => count.into(),
            ChannelKind::NcclData => {
                settings.nccl.qps(&settings.nic, topology.ports_towards(src, dst).count()) as u64
            }
            ChannelKind::ClearToSend => 1,
        })
    }

    /// Returns the timers of the QPs on this `channel`.
    pub fn qp_timers(&self, channel: u8) -> QpTimers {
        self.settings.timers_of(ChannelKind::of(channel))
    }

    /// Returns the bytes that a data frame adds to its payload, and the size of an ACK frame. Both
    /// include in-band telemetry.
    pub fn header_and_ack(&self) -> (Bytes, Bytes) {
        (self.data_header, self.ack_frame)
    }
}

impl ReadyMessage {
    /// Returns whether the message goes on one of the QPs that carry NCCL's slices.
    #[inline]
    pub fn is_of_nccl(&self) -> bool {
        ChannelKind::of(self.channel) == ChannelKind::NcclData
    }
}
