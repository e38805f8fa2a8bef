//! How a QP asks for credit and receives grants, if its scheme is driven by the receiver.

use super::{QpAttrs, QueuePair};
use crate::context::Context;
use crate::nic::credit_requester;
use crate::nic::tx_port::TxPort;
use crate::packet::{Kind, Packet, PacketExt};
use crate::schemes::CcEvent;
use crate::units::{Duration, Time};

impl QueuePair {
    /// Returns whether the QP has data to send and has used up its credit. That is never so if the
    /// scheme does not use credit.
    pub(super) fn lacks_credit(&self) -> bool {
        (self.rate_limiter.up_to()..self.send_queue.tail_offset())
            .contains(&self.send_queue.snd_nxt())
    }

    /// Queues a request for credit at `tx_port`, if the QP has run out of credit and a request is
    /// due. Returns when to call this again.
    pub fn request_credit_if_due(&mut self, tx_port: &mut TxPort, cx: &Context<'_>) -> Time {
        let lacks_credit = self.credit_requester.is_some() && self.lacks_credit();
        let Some(credit_requester) = self.credit_requester.as_mut().filter(|_| lacks_credit) else {
            return Time::NEVER;
        };
        if let Some(demand) =
            credit_requester.request_if_due(&self.send_queue, self.rate_limiter.up_to(), cx.now)
        {
            let QpAttrs { id, dst, entropy, .. } = self.attrs;
            let request = credit_requester::control_packet(Kind::Request, dst, id, entropy, cx);
            let ext = Some(Box::new(PacketExt { demand, ..PacketExt::default() }));
            tx_port.add_reply(Box::new(Packet { ext, ..request }), cx);
        }
        credit_requester.next_retry()
    }

    /// Processes a grant of credit from the receiver.
    pub(super) fn on_grant(&mut self, grant: &Packet, cx: &mut Context<'_>) {
        // A grant shows that the receiver is alive. A QP that awaits no ACK is then only waiting
        // for its share of the receiver's link, which must not make a message fail.
        if !self.send_queue.awaits_ack() {
            self.last_progress_at = cx.now;
        }
        if let Some(credit_requester) = &mut self.credit_requester {
            let next_within = Duration::from_nanos(grant.stamp.into());
            credit_requester.on_grant(next_within, cx);
            self.is_grant_limited = credit_requester.is_grant_limited(next_within);
            if self.is_grant_limited {
                self.record_backoff(cx);
            }
        }
        self.rate_limiter.signal(cx.now, CcEvent::Grant(grant.offset), cx.fabric);
    }
}
