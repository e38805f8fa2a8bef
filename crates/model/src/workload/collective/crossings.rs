//! The connections on which a collective crosses the network, as far as the cost of a lost packet depends on them.

use std::collections::BTreeMap;

use super::Launch;
use super::nccl::Transport;
use super::plan::Schedule;
use crate::ids::NodeId;
use crate::message::Message;
use crate::topology::Topology;
use crate::units::Bytes;

/// All that one execution sends from one host to another through the network, on one connection.
#[derive(Debug, Clone, Copy)]
pub struct Crossing {
    /// The host whose NIC sends.
    pub src: NodeId,
    /// The host whose NIC receives.
    pub dst: NodeId,
    /// The channel, as the NIC knows it.
    pub channel: u8,
    /// The number of messages.
    pub messages: u64,
    /// Their payload.
    pub bytes: f64,
    /// The size of the last.
    pub last: Bytes,
    /// How many messages may be under way at once, if each needs a clear-to-send.
    pub window: Option<u64>,
}

impl Launch<'_> {
    /// Returns the connections of this execution that cross the network. The ranks that send through one relay share
    /// its connections.
    pub fn crossings(&self, topology: &Topology) -> Vec<Crossing> {
        let mut all = BTreeMap::<_, Crossing>::new();
        let mut add = |new: Crossing| {
            let merge = |old: &mut Crossing| {
                old.messages += new.messages;
                old.bytes += new.bytes;
                old.last = new.last;
                old.window = old.window.zip(new.window).map(|(old, new)| old + new);
            };
            all.entry((new.src, new.dst, new.channel)).and_modify(merge).or_insert(new);
        };
        match self.plan.schedule {
            _ if self.plan.volume().network_messages == 0.0 => {}
            Schedule::Nccl(_) => Transport::new(self).crossings().for_each(add),
            _ => self.for_each_message(|src, Message { id, dst, bytes: last, .. }| {
                if !topology.share_domain(src, dst) {
                    let (channel, bytes) = (self.channel_of(id), last.as_f64());
                    add(Crossing { src, dst, channel, messages: 1, bytes, last, window: None });
                }
            }),
        }
        all.into_values().collect()
    }
}
