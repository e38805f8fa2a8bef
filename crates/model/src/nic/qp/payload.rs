//! The optional contents of a data packet: a fragment of a work request's payload, and the fields
//! that a receiver needs after a restart.

use super::QueuePair;
use crate::fabric::Fabric;
use crate::packet::{Packet, Urgent};
use crate::units::Bytes;
use crate::verbs::Fragment;

impl QueuePair {
    /// Adds to a data packet, which [`Self::send`] has just made, whichever of the optional contents
    /// it needs. In most runs it needs none.
    #[inline(always)]
    pub(super) fn add_optional_contents(&self, packet: &mut Packet, fabric: &Fabric) {
        if fabric.nics_can_restart {
            self.add_restart_fields(packet);
        }
        if self.has_work_requests {
            self.add_fragment(packet, fabric);
        }
    }

    /// Writes into `packet` what a receiver that has lost its state must know about this QP.
    #[inline(never)]
    fn add_restart_fields(&self, packet: &mut Packet) {
        let ext = packet.ext.get_or_insert_default();
        // A restarted receiver expects offset 0, which will never be sent again.
        ext.skip_to = self.send_queue.head_offset();
    }

    /// Copies into `packet` its part of the payload, if it belongs to a work request.
    #[inline(never)]
    fn add_fragment(&self, packet: &mut Packet, fabric: &Fabric) {
        let (wqe, Bytes(offset_in_message)) = self.send_queue.locate(packet.offset);
        let Some(request) = &wqe.work_request else { return };
        let max_payload = fabric.settings.packet.payload;
        let index = offset_in_message / (max_payload + fabric.stream_overhead()).0;
        let mut chunks = request.payload.chunks(max_payload.0 as usize);
        // An empty message still takes one packet.
        let count = chunks.len().max(1) as u64;
        let bytes = chunks.nth(index as usize).unwrap_or_default().to_vec();
        let fragment = Fragment { sequence: wqe.sequence, index, count, bytes };
        let ext = packet.ext.get_or_insert_default();
        ext.payload = Some(Box::new(fragment));
        ext.urgent = self.attrs.is_urgent.then(Urgent::default);
    }
}
