//! What the program that drives a NIC can ask of it, apart from giving it frames and time.

use super::Nic;
use crate::context::Context;
use crate::ids::{MessageId, TagId};
use crate::record::{Event, Record};
use crate::units::Bytes;
use crate::verbs::WorkRequest;
use crate::workload::{CompletionStatus, Message, ReadyMessage, Role, Subscribers};

impl Nic {
    /// See [`crate::Node::post_send`].
    pub fn post_send(&mut self, request: WorkRequest, cx: &mut Context<'_>) {
        let WorkRequest { id, dst, priority, channel, .. } = request;
        let bytes = Bytes(request.payload.len() as u64);
        let ready = ReadyMessage {
            message: Message { id, dst, bytes, priority, tag: TagId(0) },
            subscribers: Subscribers::new(),
            status: CompletionStatus::Succeeded,
            channel,
            role: Role::Plain,
        };
        self.sender.post(ready, Some(Box::new(request)), &mut self.tx_ports, cx);
        self.schedule_tx(cx);
    }

    /// Makes this NIC, which must not have sent anything yet, the replacement of one that has died.
    pub fn mark_restarted(&mut self, random: u32) {
        // Peers still hold state for the predecessor's QPs, so the new QPs need other numbers. These
        // start between 2^30 and 2^31: far from the first NIC's numbers, and from overflowing.
        self.sender.first_id = 1 << 30 | random >> 2;
        self.receiver.await_history(true);
    }

    /// Tells a restarted NIC what its predecessors have recorded, so that it can complete the
    /// workload's messages without delivering any twice.
    pub fn learn_deliveries(&mut self, history: &[Record]) {
        for record in history {
            if let Event::Delivered { id, .. } = record.event {
                self.receiver.note_delivery(id);
            }
        }
        self.receiver.await_history(false);
    }

    /// Notes that the sender of a message to this host has given up, and returns whether the workload
    /// still waits for that message. It will not be told if the message arrives after all.
    pub fn note_failure(&mut self, id: MessageId) -> bool {
        self.receiver.note_failure(id)
    }

    /// See [`crate::Node::expect_no_out_of_band_events`].
    pub fn expect_no_out_of_band_events(&mut self) {
        self.receiver.stop_tracking_skipped_messages();
    }
}
