//! How much of a busy port a QP gets. A NIC sends one packet of each QP in turn, so a QP with short packets gets fewer bytes.
//! See `journal/bugs/estimates-share-a-nic-by-bytes-so-small-messages-never-queue.md`.

use super::Qp;
use crate::context::Context;

/// A message of at least so many packets counts as if all were full. Its last makes them less than an eighth smaller.
const PACKETS_OF_A_LONG_MESSAGE: u64 = 8;

impl Qp {
    /// Returns for how many QPs with full packets this one sends, if it has a turn in every `stride` steps. It sends for
    /// its members, and for the others whose turn it is not.
    #[inline]
    pub fn weight(&self, stride: u8, cx: &Context<'_>) -> f64 {
        self.weight_if_short(stride, cx)
            .unwrap_or(f64::from(self.control.members) * f64::from(stride))
    }

    /// Returns [`Self::weight`] if the next message is short. Those of collectives never count as that, since they
    /// stand for slices of other sizes, and their windows keep them from piling up.
    #[inline]
    pub fn weight_if_short(&self, stride: u8, cx: &Context<'_>) -> Option<f64> {
        let net = cx.net;
        if self.next.end.wrapping_sub(self.sent) >= PACKETS_OF_A_LONG_MESSAGE * net.packet {
            return None;
        }
        let ready = &self.messages.get(self.sending as usize)?.ready;
        if ready.message.bytes.0 >= PACKETS_OF_A_LONG_MESSAGE * net.payload || net.is_tallied(ready)
        {
            return None;
        }
        // A new short message does not wait for its QP's turn, so the QP may have had one only a step ago.
        let steps = cx.step.from.saturating_sub(self.sent_until) / net.step + 1;
        let bytes = net.on_wire(ready.message.bytes);
        Some((steps.min(stride.into()) * bytes) as f64 / bytes.next_multiple_of(net.packet) as f64)
    }
}
