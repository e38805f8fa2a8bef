//! The sending side of a live NIC: the parcels on their way, and what each packet takes of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Nic;
use super::send_queue::SendQueue;
use crate::context::Context;
use crate::fabric::Fabric;
use crate::ids::{MessageId, TagId};
use crate::packet::Packet;
use crate::parcel::{Cargo, Parcel, Slice};
use crate::units::Bytes;
use crate::workload::{CompletionStatus, Message, ReadyMessage, Subscribers};

/// Parcels have connections of their own, so a message that a restarted host refuses delays none.
const CHANNEL: u8 = u8::MAX;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Packer(BTreeMap<MessageId, Vec<u8>>);

impl Packer {
    /// Fills a data packet that has just been cut from `stream`.
    pub fn load(&self, packet: &mut Packet, send_queue: &SendQueue, fabric: &Fabric) {
        let (wqe, within) = send_queue.locate(packet.offset);
        let slice = |parcel: &Vec<u8>| {
            let payload = fabric.settings.packet.payload;
            let number = within.0 / (payload + fabric.stream_overhead()).0;
            let mut slices = parcel.chunks(payload.0 as usize);
            let count = slices.len().max(1) as u64;
            let bytes = slices.nth(number as usize).unwrap_or_default().to_vec();
            Cargo::Slice(Slice { sequence: wqe.sequence, number, count, bytes })
        };
        let cargo = self.0.get(&wqe.message.id).map_or(Cargo::Load(wqe.posted_at), slice);
        let ext = packet.ext.get_or_insert_default();
        ext.cargo = Some(Box::new(cargo));
        // A receiver that has restarted would otherwise wait for the start of the stream.
        ext.skip_to = send_queue.head_offset();
    }

    /// Lets go of a message that has ended.
    pub fn release(&mut self, id: MessageId) {
        self.0.remove(&id);
    }
}

impl Nic {
    pub fn post_parcel(&mut self, parcel: Parcel, cx: &mut Context<'_>) {
        let (id, Parcel { dst, priority, bytes, .. }) = (parcel.id(), parcel);
        let message =
            Message { id, dst, bytes: Bytes(bytes.len() as u64), priority, tag: TagId(0) };
        self.sender.packer.as_mut().expect("the fabric is live").0.insert(id, bytes);
        let due = ReadyMessage {
            message,
            subscribers: Subscribers::new(),
            status: CompletionStatus::Succeeded,
            channel: CHANNEL,
        };
        self.sender.post(due, &mut self.tx_ports, cx);
        self.schedule_tx(cx);
    }
}
