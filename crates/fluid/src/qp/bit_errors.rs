//! The packets of a QP that links corrupt.
//!
//! They are drawn one by one from the bytes that arrive, because it matters whether any packet follows that reveals the loss.

use fabric_model::record::{DropCause, Event, Record};

use super::Qp;
use super::transit::{Loss, Passage};
use crate::clock::time;
use crate::context::Context;

impl Qp {
    /// Finds how likely the links of the route now are to corrupt a packet.
    pub(super) fn follow_bit_errors(&mut self, cx: &Context<'_>) {
        let corruption = &cx.net.corruption;
        self.corruption = corruption.loss_along(&self.route.data, time(cx.step.from)) as f32;
        if corruption.ever_strikes(&self.route.data) || corruption.ever_strikes(&self.route.acks) {
            cx.board.has_corruption.set(true);
        }
    }

    /// Does what [`Self::accept`] does, on a route that corrupts packets.
    #[cold]
    pub(super) fn accept_with_bit_errors(
        &mut self,
        passage: &Passage,
        cx: &mut Context<'_>,
    ) -> u64 {
        let (packet, arrived) = (cx.net.packet, self.arrived);
        let errors_per_byte = -libm::log1p(-f64::from(self.corruption)) / packet as f64;
        let mut rest = *passage;
        loop {
            let until_error = (-libm::log1p(-self.random.unit()) / errors_per_byte) as u64;
            if until_error >= rest.arrived {
                break;
            }
            let before = until_error - until_error % packet;
            let bytes = packet.min(rest.arrived - before);
            // The losses in queues are behind all these bytes.
            let first = Passage { arrived: before, loss: None, ..rest };
            self.arrived += self.accept(&first, cx);
            let loss = Loss { bytes, hop: self.route.data.len(), share: 1.0, wait: 0.0 };
            self.accept(&Passage { arrived: 0, loss: Some(loss), ..rest }, cx);
            rest.arrived -= before + bytes;
            rest.follows_corruption = true;
        }
        if rest.follows_corruption || rest.loss.is_some() || self.recovery.is_some() {
            rest.arrived = self.accept(&rest, cx);
        }
        std::mem::replace(&mut self.arrived, arrived) - arrived + rest.arrived
    }

    pub(super) fn record_corruption(&mut self, cx: &mut Context<'_>) {
        let (src, dst, at) = (self.address.src, self.address.dst, time(cx.step.from));
        let place = cx.net.corruption.port_for(&self.route.data, at, self.random.unit());
        if let Some((node, port)) = place {
            let (priority, cause) = (self.priority, DropCause::LinkError);
            let event = Event::Dropped { port, priority, src, dst, cause };
            cx.loss_records.push((src, Record { at, node, event }));
        }
    }
}
